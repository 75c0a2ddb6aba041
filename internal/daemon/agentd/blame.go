package agentd

import (
	"fmt"

	"splay/client"
	"splay/internal/base/mono"
	"splay/internal/daemon/runner"
)

// excuse marks a failure to get a task's command as [runner.ErrHeld], unless the node is to blame. It is to blame
// only if no controller answered although it has a lease, which shows that most of them are up.
func (m *machine) excuse(err error) error {
	n := m.current.Load()
	if leased := n != nil && n.clock.Now() < mono.Time(n.expiry.Load()); err == nil || leased && !client.Answered(err) {
		return err
	}
	return fmt.Errorf("%w: %w", runner.ErrHeld, err)
}

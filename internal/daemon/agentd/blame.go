package agentd

import (
	"fmt"

	"connectrpc.com/connect/v2"

	"splay/client"
	"splay/internal/base/mono"
	"splay/internal/daemon/runner"
)

// renewAdvice says how to mend a node whose credential the controllers refuse.
const renewAdvice = "if " + recordFile + " is damaged, stop the agent and run `splay agent renew`"

// excuse marks a failure to get a task's command as [runner.ErrHeld], unless the node is to blame. A lease shows that most
// controllers are up and know the node. So a node that has one is to blame if no controller answers, or if its credential is refused.
func (m *machine) excuse(err error) error {
	n := m.current.Load()
	leased := n != nil && n.clock.Now() < mono.Time(n.expiry.Load())
	switch {
	case err == nil:
		return nil
	case leased && refusesCredential(err):
		return fmt.Errorf("%w; %s", err, renewAdvice)
	case leased && !client.Answered(err):
		return err
	}
	return fmt.Errorf("%w: %w", runner.ErrHeld, err)
}

// refusesCredential reports whether a call failed for the node's token, or for the CA by which it knows the controllers.
func refusesCredential(err error) bool {
	code := client.Code(err)
	return code == connect.CodeUnauthenticated || code == connect.CodePermissionDenied
}

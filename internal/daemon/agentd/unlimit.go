package agentd

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"splay/internal/daemon/guardd"
	"splay/internal/daemon/pidlock"
	"splay/internal/nvml"
)

// governorLock is held by an agent that sets limits, which one in the shadow does not.
func governorLock(dir string) string { return filepath.Join(dir, "governor.lock") }

// govern makes this process the one that sets a node's limits, unless an operator has taken them back.
// It locks and then looks, and Unlimit records and then kills, so one of them always sees the other.
func govern(dir string) (*os.File, error) {
	lock, err := pidlock.Hold(governorLock(dir))
	if err == nil && guardd.Unlimited(dir) {
		return nil, errors.Join(fmt.Errorf("%w: %w", ErrConfig, guardd.ErrUnlimited), lock.Close())
	}
	return lock, err
}

// Unlimit takes a node's accelerators away from splay for good, and gives them their default limits.
// It needs no controller, and no agent that answers. It returns how many it has set.
func Unlimit(dir string, node nvml.Node) (int, error) {
	if err := guardd.SetUnlimited(dir, true); err != nil {
		return 0, err
	}
	// Asked to stop, either would floor the node as it went.
	agentErr := pidlock.End(governorLock(dir))
	guardErr := guardd.End(dir)
	restored, err := nvml.Restore(node, dir)
	return restored, errors.Join(agentErr, guardErr, err)
}

package agentd

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"splay/internal/base/site"
	"splay/internal/daemon/guardd"
	"splay/internal/daemon/nvml"
	"splay/internal/daemon/pidlock"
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

// Unlimit takes a node's accelerators away from splay for good, and gives them the limits that they had.
// It needs no controller, and no agent that answers. It returns how many it has set.
func Unlimit(dir string, node nvml.Node) (int, error) {
	own := OwnLimits(dir)
	if err := guardd.MarkUnlimited(dir, guardd.GivenBack(dir)); err != nil {
		return 0, err
	}
	// Asked to stop, either would floor the node as it went.
	agentErr := pidlock.End(governorLock(dir))
	guardErr := guardd.End(dir)
	restored, err := nvml.Restore(node, own)
	if err := errors.Join(agentErr, guardErr, err); err != nil {
		return restored, err
	}
	return restored, guardd.MarkUnlimited(dir, true)
}

// UndoUnlimit lets splay limit a node again. The limits that its cards have now become the site's own.
func UndoUnlimit(dir string, node nvml.Node) error {
	found, err := nvml.Find(node)
	if err != nil {
		return err
	}
	if _, err := OwnLimits(dir).Each(node, found); err != nil {
		return err
	}
	return guardd.ClearUnlimited(dir)
}

// tellWithin is how long ReservePeak tries.
const tellWithin = 3 * time.Second

// ReservePeak has the controllers put a node that [Unlimit] has taken back into the shadow,
// where the cap covers its peak. Seeds are controllers to try besides those on record.
func ReservePeak(ctx context.Context, dir string, seeds []string) error {
	if mode, enrolled := EnrolledMode(dir); !enrolled || mode == site.Shadow {
		return nil
	}
	r, err := openRecord(dir)
	if err != nil {
		return err
	}
	defer func() { _ = r.lock.Close() }()
	ctx, cancel := context.WithTimeout(ctx, tellWithin)
	defer cancel()
	m := &machine{record: r}
	next, err := m.enrolInMode(ctx, site.Shadow, inMode(site.Shadow, r.Hardware), seeds, "")
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("no controller answered in %v", tellWithin)
	} else if err != nil {
		return err
	}
	r.Identity = next
	return r.save()
}

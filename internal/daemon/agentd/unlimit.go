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

// floorLock is held by `splay floor` while it writes.
func floorLock(dir string) string { return filepath.Join(dir, "floor.lock") }

// Floor is [nvml.Floor], unless an operator has taken the limits back. It locks and then looks, as govern does.
func Floor(dir string, node nvml.Node) (int, error) {
	if lock, err := pidlock.Hold(floorLock(dir)); err == nil { // nothing may keep a node from its floor
		defer func() { _ = lock.Close() }()
	}
	if guardd.Unlimited(dir) {
		return 0, guardd.ErrUnlimited
	}
	if guardd.Allocated(dir) { // A guard that has outlived its agent would put the allocation back.
		_ = guardd.End(dir, func() { _, _ = nvml.Floor(node, OwnLimits(dir)) })
	}
	return nvml.Floor(node, OwnLimits(dir))
}

// Unlimit takes a node's accelerators away from splay for good, and gives them the limits that they had.
// It needs no controller, and no agent that answers. It calls reserve, which may wait, before it raises
// any limit. It returns how many it has set.
func Unlimit(dir string, node nvml.Node, reserve func()) (int, error) {
	own, leased := OwnLimits(dir), governed(dir)
	if err := guardd.MarkUnlimited(dir, guardd.GivenBack(dir)); err != nil {
		return 0, err
	}
	// Asked to stop, the agent or the guard would floor the node as it went.
	endErr := errors.Join(pidlock.End(governorLock(dir)), guardd.End(dir), pidlock.End(floorLock(dir)))
	if leased {
		_, _ = nvml.Floor(node, own) // The lease ends meanwhile. Restore names any card that fails.
	}
	reserve()
	restored, err := nvml.Restore(node, own)
	if err := errors.Join(endErr, err); err != nil {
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

// tellWithin is how long the controllers have to reserve a node's peak.
const tellWithin = 5 * time.Second

// ReservePeak has the controllers put a node that [Unlimit] takes back into the shadow,
// where the cap covers its peak. Seeds are controllers to try besides those on record.
func ReservePeak(ctx context.Context, dir string, node nvml.Node, seeds []string) error {
	return reservePeak(ctx, dir, node, seeds, false)
}

// BorrowPeak is ReservePeak for a node that stays governed. The controllers count it at its floor
// again when its agent next checks in, or at once if they do not reserve the peak in time.
func BorrowPeak(ctx context.Context, dir string, node nvml.Node, seeds []string) error {
	return reservePeak(ctx, dir, node, seeds, true)
}

func reservePeak(ctx context.Context, dir string, node nvml.Node, seeds []string, lent bool) error {
	mode, enrolled := EnrolledMode(dir)
	if !enrolled || lent && mode == site.Shadow {
		return nil
	}
	// A node that is in the shadow says so again, since the controllers may have been restored from an older backup.
	r, err := openRecord(dir)
	besideAgent := mode == site.Shadow && errors.Is(err, errInUse)
	if besideAgent { // It may be hung or cut off. The record stays the agent's, so it is only read.
		r, err = readRecord(dir)
	} else if err == nil {
		defer func() { _ = r.lock.Close() }()
	}
	if err != nil {
		return err
	}
	found, err := nvml.Find(node)
	if err != nil {
		return err
	}
	m, shadowed := &machine{record: r}, r.Identity
	shadowed.Hardware.Peak = ungovernedPeak(dir, node, found)
	shadowed.Mode, shadowed.Hardware = site.Shadow, inMode(site.Shadow, shadowed.Hardware)
	err = m.tell(ctx, &shadowed, seeds, lent)
	unanswered := errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled)
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("the controllers did not reserve its peak in %v; they may be out of reach, or failed accelerators may hold the watts", tellWithin)
	} else if errors.Is(err, errCrowdedOut) {
		err = fmt.Errorf("the controllers did not reserve its peak: %w", err)
	}
	// A peak that waits for its watts keeps every other node low.
	if unanswered && lent && m.staysAtFloor() && m.tell(context.WithoutCancel(ctx), &r.Identity, seeds, false) != nil {
		return fmt.Errorf("%w; if they have listed the peak, that lasts until the node's agent starts", err)
	}
	if err != nil || lent || besideAgent {
		return err
	}
	r.Identity = shadowed
	return r.save()
}

// tell enrols the node again on behalf of a command.
func (m *machine) tell(ctx context.Context, as *Identity, seeds []string, lent bool) error {
	ctx, cancel := context.WithTimeout(ctx, tellWithin)
	defer cancel()
	request := as.enrolment("")
	request.ByCommand, request.Lent = true, lent
	return m.enrolAs(ctx, request, seeds)
}

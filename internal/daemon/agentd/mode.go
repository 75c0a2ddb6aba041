package agentd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"time"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/site"
	"splay/internal/daemon/guardd"
	"splay/internal/daemon/nvml"
	"splay/internal/daemon/translate"
)

// inMode returns hardware as a mode uses it. In the shadow a node may draw its peak at any time,
// so that is its floor: the cap stays true, and the agent has no limit to choose.
func inMode(mode site.Mode, hardware site.Hardware) site.Hardware {
	if mode == site.Shadow {
		hardware.Floor, hardware.Ballast = hardware.Peak, false
	}
	if mode != site.Schedule { // work may start there unasked, so the node keeps its floor
		hardware.NodeIdle = 0
	}
	return hardware
}

// untouched stands in for the limits of a node in the shadow, and reaches no accelerator.
type untouched struct{ hardware *site.Hardware }

func (untouched) SetLimit(int, site.Watts) error  { return nil }
func (untouched) SetLeast(int, site.Watts) error  { return nil }
func (u untouched) Limit(int) (site.Watts, error) { return u.hardware.Peak, nil }
func (untouched) Blocks(int, bool) bool           { return false }

// enterShadow leaves the machine its sensors only. It needs no guard's process then, and
// ends any that an earlier agent left holding the floor.
func (m *machine) enterShadow() error {
	dir := m.guard.Dir
	m.devices, m.guard.Dir = realCards{m.devices, untouched{&m.guard.Hardware}}, ""
	return guardd.End(dir)
}

// warnIfFloored says so if a node that was in the shadow all along has been floored.
func warnIfFloored(node nvml.Node, card nvml.Card) {
	if limit, err := node.Limit(0); err == nil && card.Floored(limit) {
		slog.Warn("the accelerators are at their floor, and a node in the shadow leaves them so; `splay unlimit` gives them their limits back", "limit", limit)
	}
}

// changeMode has the controllers take an enrolled node's new mode, before it acts in it.
// Real cards are floored first, since the controllers count them so either now or next.
// They get their own limits back once the cap covers a node in the shadow, even if it never left that.
func (m *machine) changeMode(ctx context.Context, config *Config) error {
	dir := config.DataDir
	ours := m.cards != nil && !guardd.Unlimited(dir)
	giveBack := func() {
		if _, err := nvml.Restore(m.cards, OwnLimits(dir)); err != nil {
			slog.Error("not every accelerator has its limit back; `splay unlimit` tries again", "error", err)
		}
	}
	if ours && m.record.Mode != config.mode {
		own := OwnLimits(dir)
		m.takeLimits(dir)
		if _, err := nvml.Floor(m.cards, own); err != nil {
			slog.Error("not every accelerator could be floored", "error", err)
		}
		time.Sleep(m.guard.Hardware.Actuation)
	}
	next, err := m.enrolInMode(ctx, config.mode, m.guard.Hardware, config.Controllers, config.Advertise)
	if errors.Is(err, errCrowdedOut) { // its peak would stay reserved, and keep every other node low
		if _, err := m.enrolInMode(ctx, m.record.Mode, m.record.Hardware, config.Controllers, config.Advertise); err != nil {
			return err
		}
		return fmt.Errorf("%w: %w, and then start this agent again", ErrConfig, err)
	}
	if _, refused := errors.AsType[*client.Error](err); refused {
		if ours && m.record.Mode == site.Shadow && config.mode != site.Shadow && !client.Unknown(err) {
			giveBack()
		}
		return fmt.Errorf("%w: %w", ErrConfig, err)
	} else if err != nil {
		return err
	}
	// The record comes last, so that the next agent finishes what one that dies here has begun.
	if ours && config.mode == site.Shadow {
		giveBack()
	}
	m.record.Identity = next
	return m.record.save()
}

// changePeak has the controllers reserve another peak for a node that stays in the shadow. If they
// refuse, it goes on with the one that they have, since stopping would not lower its draw.
func (m *machine) changePeak(ctx context.Context, config *Config) {
	hardware, reserved := &m.guard.Hardware, m.record.Hardware.Peak
	if _, err := m.enrolInMode(ctx, site.Shadow, *hardware, config.Controllers, ""); err != nil {
		slog.Error("the cap does not count this node at what it can draw; restart its agent when that is mended",
			"limit", hardware.Peak, "reserved", reserved, "error", err)
		hardware.Peak, hardware.Floor = reserved, reserved
	}
}

// enrolInMode enrols the node again in another mode, and returns what it then is.
func (m *machine) enrolInMode(ctx context.Context, mode site.Mode, hardware site.Hardware, seeds []string, address string) (Identity, error) {
	next := m.record.Identity
	next.Mode, next.Hardware = mode, hardware
	request := next.enrolment(address)
	request.OutOfService = m.health.outOfService()
	return next, m.enrolAs(ctx, request, seeds)
}

func (m *machine) enrolAs(ctx context.Context, request *pb.EnrolRequest, seeds []string) error {
	api, err := m.connect(seeds)
	if err != nil {
		return err
	}
	defer api.Close()
	var crowded error
	err = persist(ctx, "change to mode "+site.Mode(request.GetMode()).String(), func() error {
		_, err := api.Enrol(ctx, request)
		if failure, ok := errors.AsType[*client.Error](err); ok && strings.Contains(failure.Message, translate.CrowdedOut) && m.staysAtFloor() {
			crowded, err = fmt.Errorf("%w: %s", errCrowdedOut, failure.Message), nil
		}
		return err
	})
	return cmp.Or(err, crowded)
}

var errCrowdedOut = errors.New("the node cannot go into the shadow")

// staysAtFloor reports whether the node can give up a change into the shadow, since nothing has raised its limits.
func (m *machine) staysAtFloor() bool {
	return m.record.Mode != site.Shadow && !guardd.Unlimited(filepath.Dir(m.record.path))
}

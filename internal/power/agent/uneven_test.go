package agent_test

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/site"
	"splay/internal/power/agent"
	"splay/internal/power/guard"
	"splay/internal/power/lease"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

// uneven is a node of eight accelerators whose one job works steadily on the first few.
type uneven struct {
	*rig
	level float32 // that is offered
	busy  int
	wants float64
	low   float64 // the part by which the busy cards' sensors read low
}

func (u *uneven) Read(accelerator int) device.Reading {
	if accelerator >= u.busy {
		return device.Reading{Watts: 300}
	}
	limit := float64(u.order.Limits[accelerator])
	return device.Reading{Watts: min(u.wants, limit) * (1 - u.low), Limited: u.wants >= limit}
}

func (u *uneven) run(d time.Duration, cutWaits bool) {
	assignment := wire.Assignment{Version: 1, Tasks: []wire.Task{{Job: 1, Attempt: 1, Slots: 0xff, Nodes: 1, Size: 8}}}
	for end := u.now.Add(d); u.now < end; u.now = u.now.Add(time.Millisecond) {
		u.agent.Tick(u.now)
		if ask := u.request.Lease; !u.answered {
			u.answered = true
			u.agent.Receive(u.now, 1, &wire.Reply{Assignment: &assignment, CutWaits: cutWaits, Probes: cutWaits, Offer: level.Offer{Level: u.level}, Lease: lease.Grant{
				Serial: ask.Serial, Sent: ask.Sent, Session: ask.Session, Boot: 1, Oldest: 1, For: u.leaseFor, Given: 8 * 1400,
				Route: lease.Route{Epoch: 1, Primary: lease.Incarnation{ID: 1, Boot: 1}},
			}})
		}
		var charged site.Watts
		for _, limit := range u.order.Limits {
			charged += limit - 600
		}
		u.agent.Guarded(u.now, guard.Status{Seq: u.order.Seq, Charged: charged})
	}
}

func TestACutIsConfirmedBesideAJobThatWorksOnFewOfItsCards(t *testing.T) {
	u := &uneven{rig: newRig(), level: 1, busy: 8, wants: 2000}
	u.order.Limits = slices.Repeat([]site.Watts{600}, 8)
	u.agent = agent.New(u.now, agent.Config{
		Node: 1, Controllers: []site.ControllerID{1}, Boot: 1,
		Hardware: site.Hardware{Accelerators: 8, Peak: 2000, Floor: 600, Idle: 300, Actuation: 50 * time.Millisecond},
	}, u)
	u.run(10*time.Second, false)
	u.busy, u.wants = 2, 1400
	u.run(10*time.Second, false)
	if u.run(30*time.Second, true); u.request.Unseen != 0 {
		t.Errorf("%v are still unseen", u.request.Unseen)
	}
}

// No probe can go under the floor, and the readings are far under the limit. Only the throttle flags show that the limit holds the job.
func TestACutIsConfirmedBesideAJobAtItsFloorWhoseSensorsReadLow(t *testing.T) {
	for wants, seen := range map[float64]bool{2000: true, 590: false} {
		u := &uneven{rig: newRig(), level: 1, busy: 8, wants: 2000, low: 0.3}
		u.order.Limits = slices.Repeat([]site.Watts{600}, 8)
		u.agent = agent.New(u.now, agent.Config{
			Node: 1, Controllers: []site.ControllerID{1}, Boot: 1,
			Hardware: site.Hardware{Accelerators: 8, Peak: 2000, Floor: 600, Idle: 300, Actuation: 50 * time.Millisecond, SensorError: 0.3},
		}, u)
		u.run(10*time.Second, false)
		u.level, u.wants = 0, wants
		u.run(5*time.Second, false)
		if u.run(20*time.Second, true); (u.request.Unseen == 0) != seen {
			t.Errorf("beside a job that wants %v W of each card, %v are unseen", wants, u.request.Unseen)
		}
	}
}

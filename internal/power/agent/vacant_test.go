package agent_test

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/agent"
	"splay/internal/power/corridor"
	"splay/internal/power/guard"
	"splay/internal/power/lease"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

// lender is a node of two accelerators that has lent its floor, and whose server gives none of that back.
type lender struct {
	servedNode
	lacksFloor bool
	// early and late are the highest least draws that it ordered before and after its pledge had ended.
	early, late site.Watts
}

func (n *lender) Holding(e lease.Entitlement) { n.lacksFloor = e.Fallback.At(n.now) < 0 }

func (n *lender) Order(order *guard.Order) {
	most := slices.Max(append([]site.Watts{0}, order.Least...))
	if n.lacksFloor {
		n.early = max(n.early, most)
	} else {
		n.late = max(n.late, most)
	}
}

// The node's only task was told to stop before it could start. restarted says that an earlier agent had been given it.
func runLender(sealed, restarted bool) *lender {
	hw := site.Hardware{Accelerators: 2, Peak: 2000, Floor: 900, Idle: 300, NodeIdle: 600, Ballast: true, SensorNoise: 0.01}
	n := &lender{servedNode: servedNode{now: mono.Time(time.Hour)}, lacksFloor: true}
	config := agent.Config{Node: 1, Controllers: []site.ControllerID{1}, Boot: 2, Hardware: hw}
	if restarted {
		config.Since, config.Busy = 1, true
		config.Inherited.Fallback = lease.Fallback{Kept: -hw.Gap(), From: n.now.Add(time.Second)}
	}
	n.agent = agent.New(n.now, config, n)
	n.agent.Guarded(n.now, guard.Status{})
	reply := wire.Reply{
		Assignment: &wire.Assignment{Version: 2, Tasks: []wire.Task{{Job: 1, Attempt: 1, Slots: 1, Nodes: 1, Size: 1, Since: 1, Stop: true}}},
		Offer:      level.Offer{Level: 0.5, Least: 800},
	}
	if sealed {
		reply.Corridor = &corridor.Grant{Ticket: 1, Memory: time.Minute, Orders: []corridor.Order{{Slots: 3, Setting: corridor.Setting{Limit: 900, Least: 800}}}}
	}
	for end := n.now.Add(3 * time.Second); n.now < end; n.now = max(n.now.Add(time.Millisecond), n.agent.Next()) {
		n.agent.Tick(n.now)
		reply.Lease = lease.Grant{
			Serial: n.ask.Serial, Sent: n.ask.Sent, Session: n.ask.Session, Boot: 1, Oldest: 1, For: 400 * time.Millisecond, Gaps: true,
			Route: lease.Route{Epoch: 1, Primary: lease.Incarnation{ID: 1, Boot: 1}},
		}
		n.agent.Receive(n.now, 1, &reply)
		n.agent.Guarded(n.now, guard.Status{})
	}
	return n
}

func TestATaskThatNeverStartsLightsNoBallastOnALentFloor(t *testing.T) {
	for _, sealed := range []bool{false, true} {
		for _, restarted := range []bool{false, true} {
			n := runLender(sealed, restarted)
			if n.early > 0 || n.late == 0 {
				t.Errorf("sealed %v, restarted %v: its least draw was %v without its floor, and %v with it", sealed, restarted, n.early, n.late)
			}
		}
	}
}

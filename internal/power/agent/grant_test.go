package agent_test

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/agent"
	"splay/internal/power/guard"
	"splay/internal/power/lease"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

// rig is an agent of two accelerators, each with a job that always computes.
// The test plays its controller and its guard.
type rig struct {
	allocation site.Watts

	agent *agent.Agent
	now   mono.Time

	level     float32
	given     site.Watts
	leaseFor  time.Duration
	stuck     site.Watts // what the guard says is not yet down
	failedAt  site.Watts // the limit at which accelerator 0 has failed, or 0
	guardless bool
	floored   bool    // the accelerators are at their floors, whatever was ordered
	overdraw  float64 // what accelerator 0 draws beyond its limit

	restarts uint32 // how often job 1 has begun again
	ended    []wire.TaskStatus
	request  wire.Request
	answered bool
	order    guard.Order
	held     site.Watts
	ran      bool
}

func newRig() *rig {
	r := &rig{now: mono.Time(time.Hour), level: 0.75, given: 1800, leaseFor: 400 * time.Millisecond, answered: true}
	r.order.Limits = []site.Watts{600, 600}
	r.agent = agent.New(r.now, agent.Config{
		Node: 1, Controllers: []site.ControllerID{1}, Boot: 1,
		Hardware: site.Hardware{Accelerators: 2, Peak: 2000, Floor: 600, Idle: 300, Actuation: 50 * time.Millisecond},
	}, r)
	return r
}

func (r *rig) Read(accelerator int) device.Reading {
	if r.floored {
		return device.Reading{Watts: 600, Limited: true}
	}
	return device.Reading{Watts: float64(r.order.Limits[accelerator]) + r.overdraw*float64(1-accelerator), Limited: true}
}

func (r *rig) Send(_ site.ControllerID, request *wire.Request) {
	r.request, r.answered = *request, false
}
func (r *rig) Holding(e lease.Entitlement)                    { r.held = e.Watts }
func (r *rig) Run([]wire.Task)                                { r.ran = true }
func (r *rig) Ended(into []wire.TaskStatus) []wire.TaskStatus { return append(into, r.ended...) }

func (r *rig) Order(order *guard.Order) {
	r.order = *order
	r.order.Limits = slices.Clone(order.Limits)
}

func (r *rig) run(d time.Duration) {
	assignment := wire.Assignment{Version: 1 + uint64(r.restarts), Tasks: []wire.Task{
		{Job: 1, Attempt: 1 + r.restarts, Slots: 1, Nodes: 1, Size: 1}, {Job: 2, Attempt: 1, Slots: 2, Nodes: 1, Size: 1},
	}}
	for end := r.now.Add(d); r.now < end; r.now = r.now.Add(time.Millisecond) {
		r.agent.Tick(r.now)
		if ask := r.request.Lease; !r.answered {
			r.answered = true
			r.agent.Receive(r.now, 1, &wire.Reply{Assignment: &assignment, Offer: level.Offer{Level: r.level}, Lease: lease.Grant{
				Serial: ask.Serial, Sent: ask.Sent, Session: ask.Session, Boot: 1, Oldest: 1, For: r.leaseFor, Given: r.given, Allocation: r.allocation, Raises: r.allocation > 0,
				Route: lease.Route{Epoch: 1, Primary: lease.Incarnation{ID: 1, Boot: 1}},
			}})
		}
		if r.guardless {
			continue
		}
		limits := r.order.Limits
		failed := max(r.failedAt-limits[0], 0)
		r.agent.Guarded(r.now, guard.Status{Seq: r.order.Seq, Charged: max(limits[0]+limits[1]-1200+failed, r.stuck), Stuck: failed})
	}
}

func (r *rig) expect(t *testing.T, held site.Watts, limits ...site.Watts) {
	t.Helper()
	near := func(a, b site.Watts) bool { return max(a-b, b-a) <= 3 }
	if !near(r.held, held) || !slices.EqualFunc(r.order.Limits, limits, near) {
		t.Fatalf("holds %v with limits %v; want %v and %v", r.held, r.order.Limits, held, limits)
	}
}

func TestNoJobStartsWithoutALease(t *testing.T) {
	r := newRig()
	r.leaseFor = 0
	if r.run(time.Second); r.ran {
		t.Fatal("a job started on the word of a controller with no majority")
	}
	r.leaseFor = 400 * time.Millisecond
	if r.run(time.Second); !r.ran {
		t.Fatal("no job started with a lease")
	}
}

func TestLimitsStayInsideAGrantThatFallsShortOfTheOffer(t *testing.T) {
	r := newRig()
	r.given = 1000
	r.run(time.Second)
	r.expect(t, 1000, 1100, 1100)
}

func TestWattsGoBackOnlyOnceTheDevicesHaveLetGo(t *testing.T) {
	r := newRig()
	r.run(time.Second)
	r.expect(t, 1800, 1500, 1500)
	r.level, r.stuck = 0.5, 1800
	r.run(2 * time.Second)
	r.expect(t, 1800, 1000, 1000)
	r.stuck = 0
	r.run(time.Second)
	r.expect(t, 800, 1000, 1000)
}

func TestADeviceOverItsLimitIsChargedWhatItDraws(t *testing.T) {
	r := newRig()
	r.run(time.Second)
	r.overdraw = 400
	r.run(2 * time.Second)
	r.expect(t, 1800, 1300, 1300)
	if got := r.request.Demand.Excess; got != 400 {
		t.Errorf("asks for an excess of %v", got)
	}
}

func TestTheLevellerIsToldThatAFailedAcceleratorsWattsWillNotFall(t *testing.T) {
	r := newRig()
	r.run(time.Second)
	r.level, r.failedAt = 0.5, 1500
	r.run(2 * time.Second)
	r.expect(t, 1300, 1000, 1000)
	if d := r.request.Demand; d.Excess != 500 || d.Falling != 0 {
		t.Errorf("asks for an excess of %v, with %v falling", d.Excess, d.Falling)
	}
}

func TestANodeWhoseGuardIsSilentCountsAsFlooredUntilOneAnswers(t *testing.T) {
	r := newRig()
	r.run(time.Second)
	r.guardless = true
	r.run(time.Second)
	if r.expect(t, 1800, 600, 600); r.request.Demand.Leased != 0 {
		t.Errorf("the leveller is told that the node has had its watts for %v", r.request.Demand.Leased)
	}
	r.guardless, r.given = false, 3600
	r.run(time.Second)
	r.expect(t, 1800, 1500, 1500)
}

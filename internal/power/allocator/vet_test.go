package allocator

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

// run serves every node for a time.
func (l *lone) run(d time.Duration) {
	for range int(d/lease.Renewal) * len(l.requests) {
		l.tick()
		l.renew()
	}
}

// scramble gives about half of the numbers in v an extreme value.
func scramble(random *rand.Rand, v reflect.Value) {
	switch {
	case v.Kind() == reflect.Struct:
		for _, field := range v.Fields() {
			scramble(random, field)
		}
	case v.Kind() == reflect.Slice:
		for i := range v.Len() {
			scramble(random, v.Index(i))
		}
	case random.IntN(2) == 0:
	case v.CanInt():
		v.SetInt([]int64{math.MinInt64, -1, 0, 1 << 30, math.MaxInt64}[random.IntN(5)])
	case v.CanFloat():
		v.SetFloat([]float64{math.NaN(), math.Inf(1), -1e30, 1e30}[random.IntN(4)])
	}
}

func TestOneNodesNonsenseDoesNotReachTheOthers(t *testing.T) {
	const nodes, peak = 100, 16_000
	l, random := newLone(t, nodes, 1), rand.New(rand.NewPCG(1, 2))
	sane := func() level.Demand {
		claim := level.Claim{Accelerators: 8, Size: 8, Need: 2000, Rest: 600, Raised: true, Hold: level.Always, Compute: level.Always, Busy: 1}
		return level.Demand{Claims: []level.Claim{claim}, Leased: time.Hour, Line: 0.7}
	}
	for i := range l.requests {
		l.requests[i].Demand, l.requests[i].Draw = sane(), 10_000
		l.requests[i].Demand.Claims[0].Job = site.JobID(i)
	}
	l.host.feeders[0].level.Steer(l.now, level.Steering{Limit: 500_000})
	l.run(40 * time.Second)
	before := l.host.feeders[0].level.Summary(l.now)
	l.telemetry = func(told *wire.Telemetry) {
		sum := told.Level
		if !(math.Abs(sum.Level-before.Level) < 0.1) || told.Draw < 990_000 || told.Draw > 2*nodes*peak ||
			sum.Running > nodes*peak || sum.Expected < 0 || sum.Expected > 2*nodes*peak || sum.Lag > time.Second ||
			sum.Lowest < 800_000 || sum.Highest > 1_250_000 {
			t.Fatalf("after %+v the feeder's account is %+v, and was %+v", l.requests[0], told, before)
		}
	}
	for range 300 {
		wild := &l.requests[0]
		wild.Demand = sane()
		wild.Demand.Claims = slices.Repeat(wild.Demand.Claims, 1+random.IntN(3))
		scramble(random, reflect.ValueOf(&wild.Demand).Elem())
		scramble(random, reflect.ValueOf(&wild.Draw).Elem())
		l.run(lease.Renewal)
	}
}

func TestANodeReportsOnlyOnTheJobsThatItLeads(t *testing.T) {
	l := newLone(t, 2, 1)
	node := l.host.node(1).Node
	node.Assignment = wire.Assignment{Version: 2, Tasks: []wire.Task{{Job: 1, Size: 4}, {Job: 2, Rank: 1}, {Job: 3}, {Job: 4}}}
	l.host.Update(l.now, Update{Nodes: []Node{node}})
	var got []wire.Report
	l.telemetry = func(told *wire.Telemetry) { got = append(got, told.Reports...) }

	now := l.host.clock.Site(l.now)
	l.requests[0].Reports = []wire.Report{
		{Job: 1, At: now, Size: 1 << 30, Draw: 1 << 50},
		{Job: 2, At: now},                // another node is its rank 0
		{Job: 9, At: now},                // it is not here at all
		{Job: 3, At: now.Add(time.Hour)}, // it would hide an hour of true reports
	}
	l.run(lease.Renewal)
	l.requests[0].Reports = nil
	l.run(time.Second)
	want := []wire.Report{{Job: 1, At: now, Size: 4, Draw: implausible * node.Hardware.Peak}}
	if !slices.Equal(got, want) {
		t.Errorf("the leader got %+v, want %+v", got, want)
	}
}

func TestANodeBillsOnlyItsOwnTasks(t *testing.T) {
	l := newLone(t, 2, 1)
	node := l.host.node(1).Node
	node.Assignment = wire.Assignment{Version: 2, Tasks: []wire.Task{{Job: 1, Attempt: 1, Rank: 3}}}
	l.host.Update(l.now, Update{Nodes: []Node{node}})
	var got []wire.Meter
	l.telemetry = func(told *wire.Telemetry) { got = append(got, told.Meters...) }

	own := wire.Meter{Job: 1, Attempt: 1, Rank: 3, Joules: 500}
	l.requests[0].Meters = []wire.Meter{{Job: 1, Attempt: 1, Rank: 3, Joules: 1 << 62}, {Job: 1, Attempt: 1, Joules: 9}, {Job: 2, Joules: 9}, own}
	l.requests[0].Tasks = []wire.TaskStatus{{Job: 1, Attempt: 1, State: wire.TaskDone}}
	l.requests[0].Lease.Serial.Seq++
	l.host.Serve(l.now, &l.requests[0])
	if ended := l.host.ended; len(ended) != 1 || ended[0].Meter != own {
		t.Errorf("the task's end is passed on as %+v", ended)
	}
	l.requests[0].Meters = nil
	l.run(time.Second)
	if !slices.Equal(got, []wire.Meter{own}) {
		t.Errorf("the leader got %+v, want %+v", got, own)
	}
}

// The node got its task from another server, and this one is behind.
func TestTheEndOfAnUnknownTaskIsPassedOnWithItsMeter(t *testing.T) {
	l := newLone(t, 2, 1)
	final := wire.Meter{Job: 1, Attempt: 1, Rank: 3, Joules: 500}
	l.requests[0].Meters = []wire.Meter{{Job: 1, Attempt: 1, Rank: 3, Joules: 1 << 62}, {Job: 2, Joules: 9}, final}
	l.requests[0].Tasks = []wire.TaskStatus{{Job: 1, Attempt: 1, State: wire.TaskDone}}
	l.requests[0].Lease.Serial.Seq++
	l.host.Serve(l.now, &l.requests[0])
	if ended := l.host.ended; len(ended) != 1 || ended[0].Meter != final {
		t.Errorf("the task's end is passed on as %+v", ended)
	}
}

func TestAFormerTasksMeterIsPassedOn(t *testing.T) {
	l := newLone(t, 2, 1)
	node := l.host.node(1).Node
	for attempt := range uint32(2) {
		node.Assignment = wire.Assignment{Version: 2 + uint64(attempt), Tasks: []wire.Task{{Job: 1, Attempt: 1 + attempt, Rank: 3}}}
		l.host.Update(l.now, Update{Nodes: []Node{node}})
	}
	var got []wire.Meter
	l.telemetry = func(told *wire.Telemetry) { got = append(got, told.Meters...) }
	former := wire.Meter{Job: 1, Attempt: 1, Rank: 3, Joules: 500}
	l.requests[0].Meters = []wire.Meter{{Job: 1, Attempt: 1, Joules: 9}, former}
	l.requests[0].Lease.Serial.Seq++
	l.host.Serve(l.now, &l.requests[0])
	l.requests[0].Meters = nil
	if l.run(time.Second); !slices.Equal(got, []wire.Meter{former}) {
		t.Errorf("the leader got %+v, want %+v", got, former)
	}
}

func TestOneNodesStatusesLeaveRoomForTheOthers(t *testing.T) {
	l := newLone(t, 2, 1)
	l.requests[0].Tasks = make([]wire.TaskStatus, maxEnded)
	l.requests[1].Tasks = []wire.TaskStatus{{Job: 7, State: wire.TaskDone}}
	for i := range l.requests {
		l.requests[i].Lease.Serial.Seq++
		l.host.Serve(l.now, &l.requests[i])
	}
	if !slices.Contains(l.host.ended, Ended{Node: 2, Status: l.requests[1].Tasks[0]}) {
		t.Error("the second node's status was crowded out")
	}
}

// shiftBeside returns the shift of the first node's job, after a minute in which another node has spoilt its claim.
// The jobs are alike, and each has a node to itself.
func shiftBeside(t *testing.T, nodes, wild int, spoil func(*level.Claim)) float64 {
	l := newLone(t, nodes, 1)
	for i := range l.requests {
		claim := level.Claim{
			Job: site.JobID(i + 1), Accelerators: 8, Size: 8, Need: 2000, Rest: 600, Raised: true, Hold: level.Always, Compute: level.Always, Busy: 1,
			Worth: level.Worth{Gain: 0.5, Draw: 1, Hold: 1, Speed: 0.95, Static: 0.7, Trust: 1},
		}
		l.requests[i].Demand, l.requests[i].Draw = level.Demand{Claims: []level.Claim{claim}, Leased: time.Hour, Line: 0.7}, 10_000
		node := l.host.node(l.requests[i].Node).Node
		node.Assignment = wire.Assignment{Version: 2, Tasks: []wire.Task{{Job: claim.Job}}}
		l.host.Update(l.now, Update{Nodes: []Node{node}})
	}
	for range nodes * int(time.Minute/lease.Renewal) {
		spoil(&l.requests[wild].Demand.Claims[0])
		request := &l.requests[l.turn%nodes]
		l.tick()
		l.renew()
		for _, shift := range l.host.reply.Offer.Shifts {
			request.Demand.Claims[0].Shift = shift.By
		}
	}
	return float64(l.requests[0].Demand.Claims[0].Shift)
}

func TestANodeMovesNoShiftOfAJobThatItDoesNotRun(t *testing.T) {
	const nodes = 10
	for name, spoil := range map[string]func(*level.Claim){
		"names another's job":                   func(c *level.Claim) { c.Job, c.Shift = 1, -level.MostShift },
		"says that another's job gains nothing": func(c *level.Claim) { c.Job, c.Worth.Gain, c.Worth.Draw, c.Worth.Hold = 1, 0, 4, 4 },
	} {
		for wild := 1; wild < nodes; wild++ { // It matters whose request the planning falls on.
			if shift := shiftBeside(t, nodes, wild, spoil); math.Abs(shift) > 0.05 {
				t.Errorf("if node %d %s, a job like all the others is shifted by %.2f", wild+1, name, shift)
			}
		}
	}
}

package admit

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

func (r *rig) waits(id site.JobID, why string) {
	r.Helper()
	if r.started(id) || !strings.HasPrefix(r.why(id), why) {
		r.Errorf("job %d is %v (%s), want it waiting for %q", id, r.state.Job(id).State, r.why(id), why)
	}
}

func TestALargeJobStartsUnderAnEndlessStreamOfSmallOnes(t *testing.T) {
	for name, c := range map[string]struct {
		user     string
		priority int32
		limit    time.Duration
	}{
		"another user's":  {"big", 0, time.Minute},
		"the same user's": {"small", 0, 2 * time.Minute},
		"a low priority":  {"big", -5, 6 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 256, 8, 4)
			stream := func() { r.topUp(200, "small", of(2), time.Minute) }
			r.run(2*time.Minute, stream)
			t.Log(r.await(r.submit(c.user, c.priority, 1024, 0), c.limit, stream))
		})
	}
}

func TestALargeJobOutwaitsJobsThatEndRarely(t *testing.T) {
	r := newRig(t, 8, 8, 1)
	stream := func() { r.topUp(5, "small", of(8), 10*time.Minute) }
	r.run(20*time.Minute, stream)
	t.Log(r.await(r.submit("big", 0, 48, 0), 2*time.Hour, stream))
}

func TestPriorityComesFirstAndThenTheUserWhoHoldsLeast(t *testing.T) {
	r := newRig(t, 30, 8, 2)
	streams := func() {
		r.topUp(2000, "flood", of(4), time.Minute)
		r.topUp(20, "steady", of(8), time.Minute)
		r.topUp(20, "modest", of(1), time.Minute)
	}
	r.run(5*time.Minute, streams)
	for _, user := range []string{"flood", "steady", "modest"} {
		if held := r.state.User(user).Accelerators; held < 64 || held > 96 {
			t.Errorf("%s holds %d of 240 accelerators", user, held)
		}
	}
	r.await(r.submit("flood", 1, 4, 0), 5*time.Second, streams)
}

func TestChurnKeepsJobsOnFewNodesAndTheSiteFull(t *testing.T) {
	for name, c := range map[string]struct {
		nodes, width int
		sizes        []int
		leastUsed    float64
		limits       bool
	}{
		"powers of two on 20":          {400, 20, []int{4, 8, 8, 16, 16, 32}, 0.985, false},
		"powers of two on 8":           {500, 8, []int{1, 1, 2, 4, 8, 8, 16, 64}, 0.985, false},
		"odd sizes":                    {500, 8, []int{1, 3, 5, 6, 7, 9, 13, 27}, 0.985, false},
		"a tiny site":                  {12, 8, []int{1, 2, 4, 8, 16}, 0.95, false},
		"a tiny site with time limits": {12, 8, []int{1, 2, 4, 8, 16}, 0.95, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, c.nodes, c.width, 4)
			r.limits = c.limits
			size := func() int { return c.sizes[r.random.IntN(len(c.sizes))] }
			streams := func() {
				for user := range 5 {
					r.topUp(40, fmt.Sprint(user), size, time.Minute)
				}
				if s := r.state.Spread(); 2*s.Nodes > 3*s.Fewest {
					t.Fatalf("jobs have taken %d nodes, and could have taken %d", s.Nodes, s.Fewest)
				}
			}
			r.run(time.Minute, streams)
			used, spread := r.run(15*time.Minute, streams), r.state.Spread()
			t.Logf("%.4f used, on %.3f times the fewest nodes", used, float64(spread.Nodes)/float64(spread.Fewest))
			if used < c.leastUsed {
				t.Errorf("%.3f of the site was used", used)
			}
		})
	}
}

func TestArrivalsInAnyOrderFillTheSiteToTheLastAccelerator(t *testing.T) {
	r := newRig(t, 2000, 20, 8)
	var sizes []int
	for _, group := range [][2]int{{500, 4}, {1000, 8}, {1125, 16}, {375, 32}} {
		for range group[0] {
			sizes = append(sizes, group[1])
		}
	}
	r.random.Shuffle(len(sizes), func(i, j int) { sizes[i], sizes[j] = sizes[j], sizes[i] })
	for i, size := range sizes {
		r.submit("u", 0, size, 0)
		if r.tick(); i == len(sizes)/2 {
			for id, f := range r.state.Feeders() {
				if off := f.Used - r.state.Total().Used/8; max(off, -off) > 100 {
					t.Errorf("half way, feeder %d is %d accelerators off the mean", id, off)
				}
			}
		}
	}
	r.run(5*time.Second, nil)
	if used := r.state.Total().Used; used != 40_000 {
		t.Errorf("%d accelerators are in use", used)
	}
}

func TestACapCutDuringABurstAdmitsNothingOverBudget(t *testing.T) {
	r := newRig(t, 10, 8, 2)
	for range 10 {
		r.submit("u", 0, 8, 0)
	}
	planned := r.Plan(r.now, r.ramp).Starts
	r.setCap(10*4800 + 24*400)
	r.apply(state.Command{Starts: planned})
	r.run(time.Minute, nil)
	if used := r.state.Total().Used; len(planned) != 10 || used != 24 {
		t.Errorf("%d starts were planned, and %d accelerators are in use, want 24", len(planned), used)
	}
	r.waits(4, "power: it would leave too few watts")
	r.waits(5, "queue: job 4 is ahead")
	r.setCap(120_000)
	r.await(10, step, nil)
}

func TestAFeedersCapSendsJobsElsewhere(t *testing.T) {
	r := newRig(t, 4, 8, 2)
	r.apply(state.Command{SetCap: &state.SetCap{Watts: 2*4800 + 4*400, Feeder: new(site.FeederID(0))}})
	for range 6 {
		r.submit("u", 0, 4, 0)
	}
	r.tick()
	if f := r.state.Feeders(); f[0].Used != 4 || f[1].Used != 16 {
		t.Errorf("the feeders have %d and %d accelerators in use", f[0].Used, f[1].Used)
	}
	r.waits(6, "power:")
}

func TestAJobTooLargeForTheNodesThatAreUpHoldsNobodyBack(t *testing.T) {
	r := newRig(t, 3, 8, 1)
	r.apply(state.Command{Drain: &state.Drain{Node: 1}})
	r.SetAlive(2, false)
	large, small := r.submit("u", 0, 16, 0), r.submit("u", 0, 8, 0)
	r.await(small, step, nil)
	r.waits(large, "nodes:")
	if node := r.state.Job(small).Placement[0].Node; node != 3 {
		t.Errorf("a job was placed on node %d", node)
	}
	r.apply(state.Command{Drain: &state.Drain{Node: 1, Undo: true}})
	r.SetAlive(2, true)
	r.await(large, step, nil)
}

func TestNobodyPassesAJobThatWaitsForTheRamp(t *testing.T) {
	r := newRig(t, 4, 8, 1)
	most := 4
	r.ramp = func(job *state.Job, _ []state.Piece) bool { return job.Accelerators <= most }
	large, small := r.submit("u", 0, 16, 0), r.submit("u", 0, 1, 0)
	r.run(time.Minute, nil)
	r.waits(large, "ramp:")
	r.waits(small, "queue:")
	most = 16
	r.await(small, step, nil)
}

func TestScatteredRoomIsTakenInTheEnd(t *testing.T) {
	r := newRig(t, 4, 4, 1)
	for range 4 {
		r.submit("u", 0, 3, 0)
	}
	last := r.submit("u", 0, 4, 0)
	r.run(scatteredFor-time.Second, nil)
	r.waits(last, "placement:")
	r.await(last, 2*time.Second, nil)
}

func TestJobsThatHaveWaitedTogetherForCompactRoomDoNotWaitAgainInTurn(t *testing.T) {
	r := newRig(t, 4, 4, 1)
	for range 4 {
		r.submit("u", 0, 3, 0)
	}
	var last site.JobID
	for range 8 {
		last = r.submit("u", 0, 4, time.Second)
	}
	r.await(last, 2*scatteredFor, nil)
	r.run(time.Minute, nil)
	later := r.submit("u", 0, 4, 0)
	r.run(scatteredFor/2, nil)
	r.waits(later, "placement:")
}

func TestAJobThatTheSiteHasShrunkUnderFailsAfterADay(t *testing.T) {
	r := newRig(t, 4, 8, 1)
	large, small := r.submit("u", 0, 32, 0), r.submit("u", 0, 24, 0)
	r.apply(state.Command{RemoveNode: &state.RemoveNode{Node: 1}})
	for hour := range 25 {
		if r.state.Job(large).State != state.Queued {
			t.Fatalf("it failed within %d hours", hour)
		}
		if hour == 23 {
			r.setCap(3*4800 + 400) // too recent to count against the smaller job
		}
		r.now = r.now.Add(time.Hour)
		r.apply(state.Command{Misfits: r.Misfits(r.now, 10)})
	}
	if job := r.state.Job(large); job.State != state.Failed || !strings.Contains(job.Reason, "the site has 24") {
		t.Errorf("it is %v: %s", job.State, job.Reason)
	}
	r.waits(small, "power:")
}

// BenchmarkTurnover measures one job's submission, start and end, applier
// included, on 50,000 nodes with 1,000 skewed users.
func BenchmarkTurnover(b *testing.B) {
	for _, queued := range []int{1000, 16_000, 100_000} {
		b.Run(fmt.Sprint(queued, "queued"), func(b *testing.B) {
			r := newRig(b, 50_000, 8, 64)
			fill := func() {
				for r.state.Count(state.Queued) < queued {
					r.submit(fmt.Sprint(r.random.IntN(1+r.random.IntN(1000))), 0, 4<<r.random.IntN(4), r.about(time.Minute))
				}
			}
			r.run(time.Minute, fill)
			count := func() int { return r.state.Count(state.Done) }
			before := count()
			b.ResetTimer()
			for count()-before < b.N {
				r.run(step, fill)
			}
		})
	}
}

func TestLargeJobsGoFirstWhileTheRampHoldsUpAnEmptySite(t *testing.T) {
	r := newRig(t, 16, 8, 1)
	allowed := 0
	r.ramp = func(*state.Job, []state.Piece) bool { allowed--; return allowed >= 0 }
	small, humble, large := r.submit("ada", 0, 1, 0), r.submit("ada", -1, 32, 0), r.submit("ada", 0, 16, 0)
	r.tick()
	allowed = 1
	r.tick()
	if !r.started(large) || r.started(small) || r.started(humble) {
		t.Errorf("started: the large job %v, the small one %v, the one of a lower priority %v", r.started(large), r.started(small), r.started(humble))
	}
}

func TestAnAcceleratorOutOfServiceGetsNoJobUntilItIsBack(t *testing.T) {
	r := newRig(t, 1, 8, 1)
	report := func(out site.Slots) {
		spec := r.state.Node(1).NodeSpec
		spec.OutOfService = out
		r.apply(state.Command{Enrol: &spec})
	}
	report(0b101)
	whole, part := r.submit("a", 0, 8, time.Second), r.submit("b", 0, 6, time.Second)
	r.await(part, time.Minute, func() {})
	if slots := r.state.Job(part).Placement[0].Slots; slots != 0b11111010 || r.state.Total().OutOfService != 2 {
		t.Fatalf("placed on %b, with %d out of service", slots, r.state.Total().OutOfService)
	}
	if r.run(time.Minute, func() {}); r.started(whole) {
		t.Fatal("a job of eight started on six")
	}
	report(0)
	if r.await(whole, time.Minute, func() {}); !r.started(whole) {
		t.Fatal("the job of eight still waits")
	}
}

func TestAJobInDoubtAfterARestoreHoldsBackNoOther(t *testing.T) {
	r := newRig(t, 2, 8, 1)
	old := r.submit("alice", 0, 8, time.Minute)
	r.state.SkipAhead(r.now, 0)
	r.Admitter = New(r.state)
	r.apply(state.Command{ConfirmCap: &state.ConfirmCap{Watts: r.state.Book().Cap, Force: true}})
	r.apply(state.Command{ReleaseQueue: &state.ReleaseQueue{}})
	checkIn := func(id site.NodeID) {
		r.SetAlive(id, true)
		r.apply(state.Command{Enrol: new(r.state.Node(id).NodeSpec), Settles: true})
	}
	checkIn(1)
	r.await(r.submit("alice", 0, 8, time.Minute), time.Second, nil)
	r.waits(old, "restore: a later attempt may still be running on node")
	checkIn(2)
	r.await(old, time.Second, nil)
}

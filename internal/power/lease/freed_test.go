package lease

import (
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// afterAReport frees 4 kW of the second feeder's floors while the first wants every watt.
// It returns a function that gives the first feeder's goal so long afterwards. That goal was 1 kW.
func afterAReport() func(after time.Duration, first, second site.Watts) site.Watts {
	book := &Book{Version: 1, Cap: 9000, Feeders: []Feeder{{Floors: 2000, Reserved: 2000}, {Floors: 6000, Reserved: 6000}}}
	s := &Steward{goals: []site.Watts{1000, 0}}
	goal := func(after time.Duration, first, second site.Watts) site.Watts {
		s.aim(mono.Time(time.Minute+after), book, []Load{{Want: 9000, Stuck: first}, {Stuck: second}})
		return s.goals[0]
	}
	goal(-time.Second, 0, 0)
	book.Release(1, 4000, 0)
	return goal
}

func TestWattsThatLeaveAFeedersFloorsWaitForItsFailedAccelerators(t *testing.T) {
	goal := afterAReport()
	if got := goal(0, 0, 0); got > 1000 {
		t.Errorf("before the node is charged, the other feeder is to have %v", got)
	}
	if got := goal(3*time.Second, 0, 3000); got > 2000 {
		t.Errorf("once it is charged, the other feeder is to have %v", got)
	}
	if got := goal(10*time.Second, 0, 3000); got < 1900 || got > 2000 {
		t.Errorf("in the end the other feeder is to have %v", got)
	}
	if got := afterAReport()(0, 3000, 0); got != 3000 {
		t.Errorf("a feeder with 3 kW known to be stuck is to have %v", got)
	}
}

// The jobs of both feeders are under the least level, and the freed watts may be stuck all the same.
func TestJobsUnderTheLeastLevelGetNoneOfTheFreedWatts(t *testing.T) {
	book := &Book{Version: 1, Cap: 9000, Feeders: []Feeder{{Floors: 2000, Reserved: 2000}, {Floors: 6000, Reserved: 6000}}}
	s, loads := &Steward{goals: []site.Watts{1000, 0}}, []Load{{Want: 9000, Least: 3000}, {Want: 9000, Least: 3000}}
	now := mono.Time(time.Minute)
	s.aim(now, book, loads)
	book.Release(1, 4000, 0)
	for end := now.Add(keepFreed); now < end; now = now.Add(Renewal) {
		if s.aim(now, book, loads); s.goals[0] > 1000 {
			t.Fatalf("before the node is charged, the other feeder is to have %v", s.goals[0])
		}
	}
}

// The node reports 4 kW of failed accelerators as its margin goes, and is never served.
func TestANodeThatReportsAndFallsSilentKeepsItsPeak(t *testing.T) {
	book := &Book{Version: 1, Cap: 9000, Feeders: []Feeder{{Floors: 2000, Reserved: 2000}, {Floors: 6000, Reserved: 6000}}}
	s, now := &Steward{goals: []site.Watts{1000, 0}}, mono.Time(time.Minute)
	s.aim(now, book, []Load{{Want: 9000}, {}})
	book.Release(1, 4000, 0)
	for _, leader := range []*Steward{s, {goals: []site.Watts{1000, 0}, began: now}} {
		for _, after := range []time.Duration{0, time.Second, time.Minute} {
			if leader.aim(now.Add(after), book, []Load{{Want: 9000}, {Recorded: 4000, Basis: 4000, Silent: 4000}}); leader.goals[0] > 1000 {
				t.Errorf("after %v the feeders are to have %v, though the node was never served", after, leader.goals)
			}
		}
	}
}

func TestReplacingNodesTakesNoWattsFromOtherFeeders(t *testing.T) {
	for name, c := range map[string]struct {
		newcomer site.FeederID
		least    site.Watts
	}{"on the same feeder": {1, 0}, "on the job's feeder": {0, 2900}} {
		book := &Book{Version: 1, Cap: 23_000, Feeders: []Feeder{{Floors: 10_000, Reserved: 10_000}, {Floors: 10_000, Reserved: 10_000}}}
		s, now := &Steward{goals: []site.Watts{3000, 0}}, mono.Time(time.Minute)
		aim := func() {
			now = now.Add(reshareEvery)
			s.aim(now, book, []Load{{Want: 90_000, Least: c.least}, {}})
		}
		aim()
		for swap := range 3 {
			book.Release(1, 2000, 0)
			aim()
			f := &book.Feeders[c.newcomer]
			f.Floors, f.Reserved, book.Version = f.Floors+2000, f.Reserved+2000, book.Version+1
			if aim(); s.goals[0] < 2900 {
				t.Errorf("%s: after swap %d the job's feeder is to have %v", name, swap, s.goals[0])
			}
		}
	}
}

func TestFreedWattsAreHandedOutThoughRemovalsGoOn(t *testing.T) {
	book := &Book{Version: 1, Cap: 22_000, Feeders: []Feeder{{Floors: 2000, Reserved: 2000}, {Floors: 20_000, Reserved: 20_000}}}
	s, loads, now := &Steward{goals: []site.Watts{0, 0}}, []Load{{Want: 90_000, Least: 1500}, {}}, mono.Time(time.Minute)
	s.aim(now, book, loads)
	for removed := range site.Watts(8) {
		book.Release(1, 2000, 0)
		s.aim(now, book, loads)
		// The last two removals are less than keepFreed old.
		if want := 2000 * max(removed-1, 0); s.goals[0] > want || s.goals[0] < want*9/10 {
			t.Errorf("after %d removals the job's feeder is to have %v, want %v", removed+1, s.goals[0], want)
		}
		now = now.Add(keepFreed * 3 / 5)
	}
}

// The recount was opened without a silent node's 3 kW, and that node is back.
func TestARecountStartsOverWhenASilentNodesWattsReturn(t *testing.T) {
	for _, c := range []struct {
		opened, stuck site.Watts
		want          Reason
	}{{2000, 3000, ShareRises}, {3500, 3000, ShareRises}, {4000, 3000, ""}, {500, 0, ""}} {
		book := &Book{Cap: 9000, InForce: 9000, Feeders: []Feeder{{Floors: 2000, Epoch: 2, Minted: 1, Share: c.opened, Charge: c.opened + 3000}}}
		s := &Steward{watches: make([]watch, 1)}
		if got := s.inPlace(1, book, 0, &Load{Stuck: c.stuck, Least: 1000}, c.opened+3000); got != c.want {
			t.Errorf("with a share of %v and %v stuck, the reason to start over is %q, want %q", c.opened, c.stuck, got, c.want)
		}
	}
}

func TestACutDuringAHoldComesIntoForceBesideFailedAccelerators(t *testing.T) {
	r := newRig(t)
	failed := r.join(r.a, 0)
	failed.Charged(200)
	r.book.Held = true
	r.must(r.book.SetCap(r.book.Floors()+500, site.Surge{}))
	r.open(r.a, 0)
	r.finish(r.a, 5*time.Second, failed)
	if r.book.InForce != r.book.Cap {
		t.Fatalf("%v is in force, and %v has room for the 200 W that are stuck", r.book.InForce, r.book.Cap)
	}
	if pools := r.a.Pools(); pools != 0 {
		t.Errorf("%v can be leased during the hold", pools)
	}

	s, page := &Steward{watches: make([]watch, 1)}, &r.book.Feeders[0]
	recounts := func(stuck site.Watts) bool { return s.inPlace(r.now, &r.book, 0, &Load{Stuck: stuck}, 0) != "" }
	if recounts(0) {
		t.Error("it is counted again, though nothing waits")
	}
	r.must(r.book.SetCap(r.book.Floors()+100, site.Surge{}))
	if r.book.InForce == r.book.Cap || recounts(200) {
		t.Errorf("a cut with no room for the stuck watts does not wait quietly: %+v", r.book)
	}
	if !recounts(0) {
		t.Error("once the accelerator is reset, nothing frees its watts for the cut")
	}
	r.must(r.book.SetCap(r.book.InForce, site.Surge{}))
	if r.book.Confirm(); !recounts(0) {
		t.Errorf("after the hold the charge stays at %v", page.Charge)
	}
}

// The node was first heard after the restored cluster's first recount.
func TestACutDuringAHoldWaitsForRoomForFailedAccelerators(t *testing.T) {
	r := newRig(t)
	r.book.Held = true
	r.open(r.a, 0)
	r.finish(r.a, 2*time.Second)
	failed := r.join(r.a, 0)
	failed.Charged(200)
	s := &Steward{watches: make([]watch, 1)}
	for range 2 {
		if s.inPlace(r.now, &r.book, 0, &Load{Stuck: 200}, 0) != "" {
			r.open(r.a, 0)
			r.finish(r.a, 2*time.Second, failed)
		}
	}
	r.must(r.book.SetCap(r.book.Floors()+100, site.Surge{}))
	if page := r.book.Feeders[0]; r.book.InForce == r.book.Cap || page.Epoch != 3 {
		t.Errorf("with 200 W stuck, %v is in force and the feeder is %+v", r.book.InForce, page)
	}
}

// An accelerator that ignores its limit is reported as stuck, but no lease is overdrawn.
func TestAHoldIsNotRecountedOverAndOverForTheSameStuckWatts(t *testing.T) {
	book := &Book{Cap: 9000, InForce: 9000, Held: true, Feeders: []Feeder{{Floors: 2000, Epoch: 2, Minted: 2}}}
	s, load := &Steward{watches: make([]watch, 1)}, &Load{Stuck: 200}
	s.watches[0].observe(1, &book.Feeders[0], load)
	if reason := s.inPlace(mono.Time(thawLate/2), book, 0, load, 0); reason != "" {
		t.Errorf("it is recounted because %s", reason)
	}
}

// The newcomers' floors fit beside the silent node's allocation, but twice their floors would not.
func TestRoomForMoreNodesIsNotTakenFromASilentNodesAllocation(t *testing.T) {
	book := &Book{Version: 1, Cap: 9000, Feeders: []Feeder{{Floors: 6000, Reserved: 3000, Highest: Whole / 2}}}
	s := &Steward{goals: []site.Watts{6000}}
	s.aim(mono.Time(time.Minute), book, []Load{{Want: 9000, Basis: 12_000, Silent: 4000}})
	if s.goals[0] != 2000 {
		t.Errorf("the feeder is to have %v, and its silent node may draw 2 kW", s.goals[0])
	}
}

package faults

import (
	"testing"
	"time"

	"splay/internal/power/level"
	"splay/internal/power/telemetry"
	"splay/test/openbug"
)

// An operator's budget makes no exception for power that returns. The storm's lowest draw bounds the highest for a whole
// minute, and each later minute allows one more budget. A feeder may lack several, so no fixed time is right for all of them.
// One that is still starved after the second minute must have climbed by leastClimb of its part of the budget in each minute
// but the first, by its true draw, and must go on doing so until it is starved no longer. Unless the site is sealed, it never has more than drainTime.

const (
	// A band takes about 0.8 of the budget, and rises from its deepest dip, which an unforeseen edge can put 0.4 under its top.
	leastClimb = 1.0 / 3
	// A feeder's draw is its mean over drawOver, which is several cycles of any job.
	drawOver = 5 * time.Second
)

// climb follows the feeders' true draws while any is starved.
type climb struct {
	// paced says that the swing budget was what held the jobs down, when their power should otherwise have been back.
	paced bool
	// late names a feeder that was still starved after the second minute.
	late string
	// over says that no feeder is starved any longer.
	over    bool
	feeders []feederClimb
}

type feederClimb struct {
	joules float64 // by the last look
	// since is just before the storm began to leave the budget's window, or when the feeder was last not starved.
	since time.Duration
	// fromW is its draw then, and toW is the highest after that.
	fromW, toW float64
	// part is the least that it has had since then of the busy accelerators, by which the feeders share the budget.
	part float64
}

// awaitClimb gives the starved feeders their time. Those that the budget holds back for longer are left to followClimb.
func (t *trial) awaitClimb() {
	due := stormUntil + t.climbTime()
	t.climb.feeders = make([]feederClimb, t.scenario.Site.Feeders)
	t.At(t.Now().Truncate(drawOver)+drawOver, t.followClimb)
	for missing := t.starved(); missing != ""; missing = t.starved() {
		if t.Now() > due && !t.pacedByTheBudget() {
			t.failf("%v after healing, %s", t.climbTime(), missing)
		}
		if t.Now() > due+level.Window {
			t.climb.late = missing
			return
		}
		t.RunUntil(t.Now() + 100*ms)
	}
	t.climb.over = true
}

// finishClimb waits until followClimb has passed or failed the last feeder.
func (t *trial) finishClimb() {
	for !t.climb.over {
		t.RunUntil(t.Now() + drawOver)
	}
}

// pacedByTheBudget reports whether the leader has named an operator's budget as what holds each starved feeder down.
func (t *trial) pacedByTheBudget() bool {
	if t.scenario.Site.SwingW == 0 || t.Leader() == 0 {
		return false
	}
	if t.climb.paced {
		return true
	}
	news, _ := t.Controller(t.Leader()).SiteNews()
	for id := range t.meter.book.Feeders {
		if t.starves(id) && (id >= len(news.Feeders) || news.Feeders[id].Bound(&t.meter.book.Feeders[id]) != telemetry.BySwing) {
			return false
		}
	}
	t.climb.paced = true
	return true
}

func (t *trial) followClimb() {
	missing := t.starved()
	if t.climb.over || missing == "" {
		t.climb.over = true
		return
	}
	if t.Now() > stormUntil+max(drainTime, t.climbTime()+level.Window) {
		t.failf("%v after healing, %s", t.Now()-stormUntil, missing)
	}
	t.after(drawOver, t.followClimb)
	t.measureClimb()
	if t.Now() < stormUntil+t.climbTime()+level.Window {
		return
	}
	for id, f := range t.climb.feeders {
		minutes := (t.Now() - f.since - stormUntil) / level.Window
		dueW := leastClimb * f.part * t.scenario.Site.SwingW * float64(minutes)
		if f.toW-f.fromW < dueW {
			t.failf("%v after healing, %s; feeder %d has climbed by %.0f W, where %.0f W are due", t.Now()-stormUntil, missing, id, f.toW-f.fromW, dueW)
		}
	}
}

func (t *trial) measureClimb() {
	joules := make([]float64, len(t.climb.feeders))
	for node := range t.scenario.Site.Nodes {
		joules[t.scenario.Feeder(node)] += t.Plant.Node(node).Joules()
	}
	for id := range t.climb.feeders {
		f := &t.climb.feeders[id]
		watts := (joules[id] - f.joules) / drawOver.Seconds()
		part := float64(t.newest.State.Feeders()[id].Used) / float64(max(t.newest.State.Total().Used, 1))
		if t.Now() <= level.Window || !t.starves(id) {
			*f = feederClimb{since: t.Now(), fromW: watts, part: part}
		}
		f.joules, f.toW, f.part = joules[id], max(f.toW, watts), min(f.part, part)
	}
}

// About one seed in 500 shows this, and any change of the simulator's random stream picks another.
func TestAStarvedFeederIsFedWithinTwoMinutes(t *testing.T) {
	trial := newTrial(1277)
	trial.curtailing, trial.rated = true, trial.random.IntN(3) == 0
	if err := trial.run(); err != nil {
		t.Fatal(err)
	}
	openbug.ExpectAtTimes(t, "a coarse feeder climbs slowly after a fault", trial.climb.late != "", "%s", trial.climb.late)
}

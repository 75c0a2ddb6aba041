package scatter

import (
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"splay/internal/base/site"
	"splay/internal/power/rhythm"
	"splay/internal/power/wire"
	"splay/test/openbug"
)

const twins = 400

func TestALockIsBrokenWithTheLeastDelay(t *testing.T) {
	for name, c := range map[string]struct {
		clusters int
		change   func(*fleet)
		within   float64 // seconds
		least    float64 // mean delay, in seconds
	}{
		"one cluster":   {1, func(*fleet) {}, 25, 1.5},
		"two clusters":  {2, func(*fleet) {}, 25, 0.75},
		"five clusters": {5, func(*fleet) {}, 25, 0.3},
		"lag of 6 s":    {1, func(f *fleet) { f.lag = 6 * time.Second }, 30, 1.5},
		"near periods": {1, func(f *fleet) {
			for _, t := range f.trainers {
				t.compute *= f.between(0.99, 1.01)
			}
		}, 25, 1.5},
		"every second cycle": {1, func(f *fleet) {
			for i, t := range f.trainers {
				t.compute, t.exchange, t.every, t.pause, t.count = 1.4, 0.6, 2, 1, i%2
			}
		}, 25, 2.5},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet()
			f.add(twins, 10, 3, 3)
			c.change(f)
			f.run(40)
			f.lock(f.trainers, c.clusters)
			f.delay = 0
			if during := f.run(c.within); during < 3 {
				t.Fatalf("the lock swung by only %.2f U", during)
			}
			if cost := f.cost(); cost > 1.15*c.least+0.1 {
				t.Errorf("delayed each job by %.2f s, where %.2f s would do", cost, c.least)
			}
			if after := f.run(60); after > 1.7 {
				t.Errorf("still swings by %.2f U", after)
			}
		})
	}
}

func TestAWholeLockOfSlowJobsIsPlannedWithinAPeriod(t *testing.T) {
	f := newFleet()
	f.lock(f.add(100, 10, 25, 25), 1)
	f.run(36)
	planned := f.ordered
	for _, j := range f.jobs {
		if j.booked.delay > 0 {
			planned++
		}
	}
	if planned < 90 || f.ordered < 10 {
		t.Errorf("11 s after they first reported, %d jobs have a delay planned and %d have their order", planned, f.ordered)
	}
	if f.run(100); f.run(50) > 1.7 {
		t.Error("the lock is not broken five periods after that")
	}
}

// A delayed job computes at its floor, so delays that all began at once would be a swing of their own.
func TestTheDelaysOfManyCohortsShareOnePace(t *testing.T) {
	f := newFleet()
	f.level = true
	for cohort := range 8 {
		period := 2 + 0.3*float64(cohort)
		f.lock(f.add(50, 10, period, period), 1)
	}
	deepest := 0.0
	for range 600 {
		f.run(0.1)
		withheld := 0.0
		for _, trainer := range f.trainers {
			if trainer.computing && trainer.withheld > 1e-9 {
				withheld += float64(trainer.size) * (high - floor)
			}
		}
		deepest = max(deepest, withheld/f.unit())
	}
	if f.ordered < 300 || deepest > 4 {
		t.Errorf("%d delays took up to %.1f U off the site", f.ordered, deepest)
	}
}

func TestALockOutlastsOrdersThatAreLost(t *testing.T) {
	f := newFleet()
	f.lock(f.add(twins, 10, 3, 3), 1)
	f.deaf = true
	f.run(30)
	if swing := f.run(10); swing < 10 {
		t.Fatalf("the lock went away by itself: %.2f U", swing)
	}
	f.deaf = false
	f.run(50)
	if swing := f.run(30); swing > 1.7 {
		t.Errorf("not planned again: %.2f U", swing)
	}
}

func TestJobsThatWaitForTheirTurnsAreNotOrderedAgain(t *testing.T) {
	f := newFleet()
	f.lock(f.add(100, 10, 3, 3), 1)
	f.deferred = true
	f.run(120)
	if f.ordered == 0 || f.ordered > 100 {
		t.Errorf("100 jobs got %d orders", f.ordered)
	}
	f.deferred = false
	f.run(30)
	if swing := f.run(30); swing > 1.7 {
		t.Errorf("once they had had their turns, the jobs swung by %.2f U", swing)
	}
}

func TestAPlannerThatIsNotObeyedRunsOutOfCredit(t *testing.T) {
	f := newFleet()
	f.lock(f.add(100, 10, 3, 3), 1)
	f.deaf = true
	f.run(600)
	if cost, most := f.cost(), mostCredit*3+creditRate*600; cost > most || cost < most/2 {
		t.Errorf("ordered %.1f s for each job, want a little under %.1f s", cost, most)
	}
}

// These jobs' pattern of pauses is 19 s long, and an even spread over it would cost the last of them that much.
// worstDelay runs for so many seconds, and returns the most seconds of delay that one job was given in all.
func (f *fleet) worstDelay(length int) (worst float64) {
	delays, seen := map[site.JobID]float64{}, map[site.JobID]uint32{}
	for range 2 * length {
		f.run(0.5)
		for _, trainer := range f.trainers {
			if trainer.offset.Seq > seen[trainer.id] {
				seen[trainer.id] = trainer.offset.Seq
				delays[trainer.id] += trainer.offset.Delay.Seconds()
				worst = max(worst, delays[trainer.id])
			}
		}
	}
	return worst
}

func TestNoJobIsDelayedByMoreThanItsOwnCredit(t *testing.T) {
	const cycle, length = 2, 130
	f := newFleet()
	for _, trainer := range f.add(24, 10, cycle, cycle) {
		trainer.every, trainer.pause = 8, 3
	}
	f.lock(f.trainers, 1)
	if worst := f.worstDelay(length); worst > mostCredit*cycle+creditRate*length {
		t.Errorf("a job was delayed by %.1f s", worst)
	}
	if swing := f.run(60); swing > 3 {
		t.Errorf("they still swing by %.2f U", swing)
	}
}

func TestANewLeaderFinishesTheWork(t *testing.T) {
	for _, after := range []float64{3, 9, 13} {
		f := newFleet()
		f.lock(f.add(twins, 10, 3, 3), 1)
		f.run(after)
		f.failOver()
		f.run(30)
		if swing := f.run(20); swing > 1.7 || f.cost() > 1.8 {
			t.Errorf("failover after %g s: %.2f U, at a cost of %.2f s", after, swing, f.cost())
		}
	}
}

func TestDriftAndNewJobsAreKeptEvenCheaply(t *testing.T) {
	f := newFleet()
	f.add(twins, 10, 3, 3)
	f.run(40)
	f.add(twins/4, 10, 3, 3)
	f.run(40)
	if swing := f.run(200); swing > 1.7 || f.cost() > 0.0025*280 {
		t.Errorf("swings by %.2f U, at a cost of %.2f s", swing, f.cost())
	}
}

func TestChanceAmongUnlikeJobsIsLeftAlone(t *testing.T) {
	f := newFleet()
	f.add(1000, 10, 2, 6)
	f.run(120)
	if f.cost() > 0.02 {
		t.Errorf("%d orders, %.3f s for each job", f.ordered, f.cost())
	}
}

func TestEachFeederIsMadeFlat(t *testing.T) {
	f := newFleet()
	// Spread evenly together, with one feeder's jobs on each half of the circle.
	for i, trainer := range f.add(twins, 10, 3, 3) {
		trainer.feeder = site.FeederID(2 * i / twins)
		f.place(trainer, float64(i)/twins)
	}
	f.run(45)
	f.trainers = f.trainers[:twins/2]
	f.transit, f.deaf = nil, true
	if swing := f.run(6); swing > 2 {
		t.Errorf("one feeder swings by %.2f of its own U", swing)
	}
}

func TestGiantsOfOnePeriodAreKeptApart(t *testing.T) {
	f := newFleet()
	f.add(100, 10, 2, 6)
	f.lock(f.add(3, 2000, 3, 3), 1)
	f.run(30)
	if swing := f.run(30); swing > 2.1/math.Sqrt(3) {
		t.Errorf("all three still swing together: %.2f U", swing)
	}
}

func TestRarePausesAreSpreadAfterTheFirst(t *testing.T) {
	f := newFleet()
	for _, trainer := range f.add(40, 10, 2, 2) {
		trainer.every, trainer.pause = 40, 6
	}
	if swing := f.run(95); swing < 4 {
		t.Fatalf("pausing together swung by only %.2f U", swing)
	}
	for minute := range 5 {
		if swing := f.run(60); swing > 3 || f.cost() > 10 {
			t.Errorf("minute %d swings by %.2f U, at a cost of %.1f s", minute, swing, f.cost())
		}
	}
}

func TestPausesThatBallastCoversAreSpreadOnlyAsThatPays(t *testing.T) {
	var costs []float64
	for _, covered := range []bool{false, true} {
		f := newFleet()
		f.level = covered
		for _, trainer := range f.add(100, 10, 2, 2) {
			trainer.every, trainer.pause = 60, 6
		}
		f.run(240)
		costs = append(costs, f.cost())
	}
	if costs[1] < 2 || costs[1] > 0.6*costs[0] {
		t.Errorf("a job was delayed by %.1f s with ballast, and %.1f s without", costs[1], costs[0])
	}
}

func TestPausesWithinTheOperatorsBudgetAreLeftAlone(t *testing.T) {
	f := newFleet()
	for _, trainer := range f.add(40, 10, 2, 2) {
		trainer.every, trainer.pause = 40, 6
	}
	f.Budget(site.Watts(10 * f.unit()))
	if f.run(200); f.cost() > 1 {
		t.Errorf("delayed each job by %.1f s", f.cost())
	}
}

func TestRarePausesAtRandomAreLeftAlone(t *testing.T) {
	f := newFleet()
	for _, trainer := range f.add(twins, 10, 2, 2) {
		trainer.every, trainer.pause, trainer.count = 40, 6, f.rand.IntN(40)
	}
	if f.run(300); f.cost() > 1 {
		t.Errorf("delayed each job by %.1f s", f.cost())
	}
}

func TestTheLoopBacksOffWhenItsInputsAreOld(t *testing.T) {
	f := newFleet()
	f.lag = 20 * time.Second
	f.lock(f.add(100, 10, 3, 3), 1)
	f.run(60)
	loop := f.View().Loops[2]
	if f.ordered > 0 || !loop.BackedOff || loop.Lag < f.lag || loop.Lag > f.lag+2*time.Second {
		t.Errorf("%d orders from %+v", f.ordered, loop)
	}
	if got := loop.Attractive[1].Seconds(); math.Abs(got-0.75) > 0.02 {
		t.Errorf("the second harmonic is said to attract from %.2f s", got)
	}
}

func TestALoopIsCorrectedOnlyForTheJobsThatItPredicts(t *testing.T) {
	p, now := New(), site.Time(time.Hour)
	known := rhythm.Model{Known: true, Compute: time.Second, Exchange: time.Second, Start: now, High: 2000, Low: 500, Rest: 500}
	for i, report := range []wire.Report{{Rhythm: known, Predicted: true}, {Rhythm: known}, {}, {}} {
		report.Job, report.Size, report.At = site.JobID(i+1), 1, now
		p.Track(report.Job, rhythm.Offset{})
		p.Report(now, 0, &report)
	}
	p.Plan(now)
	enforce, scatter := p.View().Loops[0], p.View().Loops[2]
	if enforce.Corrected != 0.25 || enforce.Source != Configured || scatter.Corrected != 0.5 || scatter.Source != Measured {
		t.Errorf("the loops are %+v and %+v", enforce, scatter)
	}
	p.Plan(now.Add(time.Minute))
	if loops := p.View().Loops; loops[0].Corrected != 0 || loops[2].Corrected != 0 {
		t.Errorf("after a minute's silence the loops are %+v", loops)
	}
}

func TestTheViewShowsAHarmonicLock(t *testing.T) {
	f := newFleet()
	f.deaf = true
	f.lock(f.add(twins, 10, 3, 3), 5)
	f.run(30)
	view := f.View()
	c := view.Cohorts[0]
	if len(view.Cohorts) != 1 || !c.Locked || c.Order[0] > 0.02 || c.Order[4] < 0.8 || math.Abs(c.Chance-0.05) > 1e-9 {
		t.Errorf("want one cohort locked on its fifth harmonic: %+v", view.Cohorts)
	}
	// The fifth harmonic of a pulse of duty 0.7 has 2 ÷ 5π of its height.
	line, want := view.Spectrum.Lines[0], float64(c.Swing)*2/(5*math.Pi)
	if math.Abs(line.Period.Seconds()-0.6) > 0.01 || math.Abs(float64(line.Amplitude)/want-1) > 0.2 || line.Amplitude < 10*line.Chance {
		t.Errorf("the strongest line is %+v, want %.0f W at 0.6 s", line, want)
	}
}

func TestTheChanceSpectrumIsThatOfRandomPhases(t *testing.T) {
	f := newFleet()
	f.deaf = true
	f.add(300, 10, 2, 6)
	f.run(65)
	var measured, chance float64
	for i, amplitude := range f.View().Spectrum.Amplitude {
		measured, chance = math.Hypot(measured, amplitude), math.Hypot(chance, f.View().Spectrum.Chance[i])
	}
	if math.Abs(measured/chance-1) > 0.25 {
		t.Errorf("measured %.0f W against %.0f W by chance", measured, chance)
	}
}

func TestSlotsNeverOverlapAndSomebodyStaysPut(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var r ring
		for i := range rapid.IntRange(2, 40).Draw(t, "waves") {
			w := &wave{job: &job{id: site.JobID(i)}, period: 1, pulses: 1, pulse: 0.7}
			w.swing, w.phase = rapid.Float64Range(1, 100).Draw(t, "swing"), rapid.Float64Range(0, 0.999).Draw(t, "phase")
			r.waves, r.swing = append(r.waves, w), r.swing+w.swing
		}
		fill := rapid.Float64Range(0.1, 1).Draw(t, "fill")
		r.slot(fill)
		for i, a := range r.waves {
			for _, b := range r.waves[:i] {
				apart := math.Abs(math.Remainder(a.delay-a.phase-b.delay+b.phase, 1))
				if a.delay < 0 || apart < fill*(a.swing+b.swing)/2/r.swing-1e-9 {
					t.Fatalf("%+v overlaps %+v", a, b)
				}
			}
		}
		if !slices.ContainsFunc(r.waves, func(w *wave) bool { return w.delay == 0 }) {
			t.Fatal("every wave is delayed")
		}
	})
}

func TestNoReportBreaksThePlanner(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, now := New(), site.Time(1e18)
		span := rapid.OneOf(rapid.Int64Range(0, 5e9), rapid.Int64Range(0, 4e12), rapid.Int64())
		duration := func() time.Duration { return time.Duration(span.Draw(t, "duration")) }
		watts := func() site.Watts { return site.Watts(span.Draw(t, "watts") / 1e6) }
		for range 30 {
			now = now.Add(3 * time.Second)
			id := site.JobID(rapid.IntRange(0, 5).Draw(t, "job"))
			p.Track(id, rhythm.Offset{})
			m := rhythm.Model{Known: true, Compute: duration(), Exchange: duration(), Pause: duration(), Start: now.Add(-duration())}
			m.Every, m.Low = rapid.IntRange(-1, 12).Draw(t, "every"), watts()
			m.Rest, m.High = m.Low, watts()
			p.Report(now, 0, &wire.Report{Job: id, Size: rapid.Uint32().Draw(t, "size"), At: now, Rhythm: m})
			for _, o := range p.Plan(now) {
				if o.Offset.Delay <= 0 || o.Offset.From < now {
					t.Fatalf("ordered %+v at %d", o, now)
				}
			}
			for _, c := range p.View().Cohorts {
				if math.IsNaN(c.Order[0] + c.Chance) {
					t.Fatalf("published %+v", c)
				}
			}
		}
	})
}

func BenchmarkPlan(b *testing.B) {
	f := newFleet()
	for i, t := range f.add(30_000, 10, 2, 6) {
		t.feeder = site.FeederID(i % 64)
	}
	f.run(12)
	for b.Loop() {
		f.Plan(f.now)
	}
}

func TestANewLeaderChargesEarlierDelaysUpToAWholeCredit(t *testing.T) {
	for name, c := range map[string]struct {
		last, delayed, ran time.Duration
		owed               float64
	}{
		"several orders":  {time.Second, 4 * time.Second, 50 * time.Second, overrun*4 - creditRate*50},
		"over a long run": {time.Second, 4 * time.Second, time.Hour, overrun},
		"a long shift":    {time.Minute, time.Minute, 50 * time.Second, overrun * mostCredit * 2},
	} {
		p, now := New(), site.Time(2*time.Hour)
		p.Track(1, rhythm.Offset{Seq: 3, Delay: c.last, From: now})
		p.Charge(1, c.delayed, now.Add(-c.ran))
		model := rhythm.Model{Known: true, Compute: time.Second, Exchange: time.Second, Start: now, High: high, Low: low, Rest: low}
		p.Report(now, 0, &wire.Report{Job: 1, Size: 1, At: now, Rhythm: model})
		if owed := p.jobs[0].owed(now); math.Abs(owed-c.owed) > 1e-6 {
			t.Errorf("%s: it owes %.2f s, want %.2f s", name, owed, c.owed)
		}
	}
}

func TestPausesThatBallastCoversCostNoJobMoreThanItsCredit(t *testing.T) {
	const cycle, length = 2, 300
	for _, every := range []int{4, 40} {
		for _, pause := range []float64{3, 6, 8, 15} {
			f := newFleet()
			f.level = true
			for _, trainer := range f.add(100, 10, cycle, cycle) {
				trainer.every, trainer.pause = every, pause
			}
			f.lock(f.trainers, 1)
			if worst := f.worstDelay(length); worst > mostCredit*cycle+creditRate*length {
				t.Errorf("with a pause of %v s in %d cycles, a job was delayed by %.1f s", pause, every, worst)
			}
		}
	}
}

// This site has no ballast.
func TestLongPausesAreSpreadWithinTheCredit(t *testing.T) {
	const cycle, length = 2, 180
	for name, every := range map[string]int{"a lock": 4, "a checkpoint": 40} {
		t.Run(name, func(t *testing.T) {
			f := newFleet()
			for _, trainer := range f.add(40, 10, cycle, cycle) {
				trainer.every, trainer.pause = every, 8
			}
			f.lock(f.trainers, 1)
			worst := f.worstDelay(length)
			const credit = mostCredit*cycle + creditRate*length
			openbug.Expect(t, "long pauses cost a job more than its credit", worst > credit, "a job was delayed by %.1f s, with a credit of %.1f s", worst, credit)
		})
	}
}

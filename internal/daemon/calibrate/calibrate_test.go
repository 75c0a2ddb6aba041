package calibrate

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/site"
	"splay/internal/lab/plant"
	"splay/internal/lab/scenario"
	"splay/internal/power/wire"
)

const ms = time.Millisecond

// rough are cards whose worst case is known: 8 writes of 10 ms, 90 ms until a limit
// begins to act and 60 ms until it has.
const rough = `"overshoot": 0.02, "sensor_lag_ms": 50, "sensor_hold_ms": 100, "sensor_bias": 0.03, "flag_missed": 0.2, "flag_false": 0.05,
	"write_ms": [2, 10], "actuation_ms": [20, 90], "settle_ms": 60, "raise_extra_ms": 100`

// simulated is one node of the plant, in virtual time.
type simulated struct {
	*plant.Node
	plant *plant.Plant
	now   time.Duration
	deaf  site.Slots
}

func (s *simulated) sleep(d time.Duration) error {
	s.now += d
	s.plant.Advance(s.now)
	return nil
}

func (s *simulated) SetLimit(accelerator int, watts site.Watts) error {
	if s.deaf&(1<<accelerator) != 0 {
		watts = 700
	}
	return errors.Join(s.Node.SetLimit(accelerator, watts), s.sleep(max(s.WritesDone()-s.now, 0)))
}

func newBench(t *testing.T, seed int, accelerator, actual, job string) (*Bench, *simulated) {
	t.Helper()
	sc, err := scenario.Parse(fmt.Appendf(nil, `{"seed": %d, "duration_s": 1000, "site": {"cap_w": 1e5, "nodes": 1, "accelerators_per_node": 8},
		"accelerator": {"peak_w": 700, "floor_w": 229, "idle_w": 110, "overshoot": 0.05, "sensor_noise": 0.02 %s}, "actual": {%s},
		"jobs": [{"name": "load", "count": 8, "accelerators": 1, "exchange_w": 175, "start": "locked", "jitter": 0, %s}]}`, seed, accelerator, actual, job))
	if err != nil {
		t.Fatal(err)
	}
	jobs := sc.Jobs()
	p := plant.New(plant.Config{Scenario: sc, Count: 1, Lookup: func(id site.JobID) *scenario.Job { return &jobs[id-1] }, Flow: func(*plant.Flow) {}})
	s := &simulated{Node: p.Node(0), plant: p}
	hw := sc.Hardware()
	hw.Idle, hw.SensorNoise, hw.Ballast = 70, 0, false
	return &Bench{
		Hardware: hw, Sensors: s, Limits: s, Ballast: []Way{{Name: "the plant", Limits: s}}, Cycles: 12,
		Now: func() time.Duration { return s.now }, Sleep: s.sleep, Progress: func(string) {},
		Load: func(on bool) error {
			var tasks []wire.Task
			for i := range hw.Accelerators {
				tasks = append(tasks, wire.Task{Job: site.JobID(i + 1), Attempt: 1, Slots: 1 << i, Nodes: 1, Stop: !on})
			}
			s.Run(tasks)
			return nil
		},
	}, s
}

const steady = `"period_s": 600, "duty": 0.99`

func TestFindsTheBoundsOfRoughCards(t *testing.T) {
	for seed := range 10 {
		bench, node := newBench(t, seed, "", rough, steady)
		r, err := bench.Run()
		if err != nil {
			t.Fatal(err)
		}
		hw := r.Hardware
		within := func(what string, got, low, high float64) {
			if got < low || got > high {
				t.Errorf("seed %d: %s is %.4g; want %g to %g", seed, what, got, low, high)
			}
		}
		// The bound must cover the true 230 ms. It also has the sensor's lag and a tenth in it.
		within("the actuation", hw.Actuation.Seconds(), 0.23, 0.33)
		within("the longest write", r.Write.Longest.Seconds(), 0.009, 0.01)
		within("a raise's extra time", (r.Up.Usual - r.Down.Usual).Seconds(), 0.06, 0.14)
		within("the refresh", r.Refresh.Seconds(), 0.098, 0.102)
		within("the sensor's lag", hw.SensorLag.Seconds(), 0.1, 0.16)
		within("the overshoot seen", r.Overshoot, 0, 0.06) // 2%, through sensors that are up to 3% off
		within("the overshoot", hw.Overshoot, 0.05, 0.07)
		within("the noise", hw.SensorNoise, 0.017, 0.024)
		within("the flag at a limit", r.FlagSet, 0.74, 0.86)
		within("the flag when idle", r.FlagFalse, 0, 0.16)
		within("the idle draw", float64(hw.Idle), 106, 114)
		for i := range hw.Accelerators {
			limit, _ := node.Limit(i)
			if watts := node.Read(i).Watts; limit != 229 || watts > 130 || !hw.Ballast {
				t.Fatalf("seed %d: card %d is left drawing %.0f W under a limit of %v; %v", seed, i, watts, limit, r.NoBallast)
			}
		}
	}
}

func TestFollowsWorseCards(t *testing.T) {
	bench, _ := newBench(t, 1, `, "ballast": false`, `"overshoot": 0.2, "actuation_ms": 400`, steady)
	r, err := bench.Run()
	if err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	r.Print(&out)
	if hw := r.Hardware; hw.Actuation < 400*ms || hw.Overshoot < 0.2 || hw.Overshoot > 0.23 ||
		!strings.Contains(out.String(), "ballast: false") || !strings.Contains(out.String(), "takes no least draw") {
		t.Errorf("printed\n%s", &out)
	}
}

// inert takes a least draw and does nothing with it.
type inert struct{ device.Limits }

func (inert) SetLeast(int, site.Watts) error { return nil }

// unbounded burns whatever the limit is.
type unbounded struct{ device.Limits }

func (u unbounded) SetLimit(accelerator int, _ site.Watts) error {
	return u.Limits.SetLimit(accelerator, 700)
}

func TestBallastMustHoldAndObeyTheLimit(t *testing.T) {
	bench, node := newBench(t, 1, "", rough, steady)
	bench.Cycles, bench.Ballast = 1, []Way{{"inert", inert{node}, false}, {"unbounded", unbounded{node}, false}, {"sound", node, false}}
	r, err := bench.Run()
	if err != nil {
		t.Fatal(err)
	}
	if why := fmt.Sprint(r.NoBallast); r.Way != "sound" || !strings.Contains(why, "does not hold") || !strings.Contains(why, "under a limit of 229 W") {
		t.Errorf("chose %q: %s", r.Way, why)
	}
}

// tardy is a way whose least draws, or whose limits, begin to act half a second late when they move in one direction.
type tardy struct {
	*simulated
	limits, rising bool
	due            map[int]func()
	at             time.Duration
}

func (d *tardy) write(late bool, set func(int, site.Watts) error, accelerator int, watts site.Watts) error {
	if delete(d.due, accelerator); !late {
		return set(accelerator, watts)
	}
	d.at, d.due[accelerator] = d.now+time.Second/2, func() { _ = set(accelerator, watts) }
	return nil
}

func (d *tardy) SetLeast(accelerator int, watts site.Watts) error {
	return d.write(!d.limits && d.rising == (watts > 0), d.simulated.SetLeast, accelerator, watts)
}

func (d *tardy) SetLimit(accelerator int, watts site.Watts) error {
	if !d.limits {
		return d.simulated.SetLimit(accelerator, watts)
	}
	return d.write(watts < 700, d.simulated.SetLimit, accelerator, watts)
}

func (d *tardy) sleep(span time.Duration) error {
	for i := 0; d.now >= d.at && len(d.due) > 0; i++ {
		if set := d.due[i]; set != nil {
			delete(d.due, i)
			set()
		}
	}
	return d.simulated.sleep(span)
}

func TestBallastMustActAsSoonAsALimit(t *testing.T) {
	for want, way := range map[string]*tardy{
		"ms to burn":         {rising: true},
		"ms to stop burning": {},
		"lower limit":        {limits: true},
	} {
		bench, node := newBench(t, 1, "", rough, steady)
		way.simulated, way.due = node, map[int]func(){}
		bench.Cycles, bench.Sleep, bench.Ballast = 1, way.sleep, []Way{{Name: "tardy", Limits: way}}
		r, err := bench.Run()
		if err != nil {
			t.Fatal(err)
		}
		if why := fmt.Sprint(r.NoBallast); r.Hardware.Ballast || !strings.Contains(why, want) {
			t.Errorf("ballast is %t: %s; want %q", r.Hardware.Ballast, why, want)
		}
	}
}

func TestSaysWhyItCannotMeasureAndPutsTheLimitsBack(t *testing.T) {
	for want, c := range map[string]struct {
		job   string
		spoil func(*Bench, *simulated)
	}{
		"must be idle":          {steady, func(b *Bench, _ *simulated) { _ = b.Load(true) }},
		"does not keep it busy": {steady + `, "compute_w": 300`, func(*Bench, *simulated) {}},
		"must be steady":        {`"period_s": 3, "duty": 0.7`, func(*Bench, *simulated) {}},
		"5 ignores its limit":   {steady, func(_ *Bench, s *simulated) { s.deaf = 1 << 5 }},
	} {
		bench, node := newBench(t, 1, "", rough, c.job)
		c.spoil(bench, node)
		_, err := bench.Run()
		if limit, _ := node.Limit(0); err == nil || !strings.Contains(err.Error(), want) || limit != 229 {
			t.Errorf("error %v and a limit of %v; want %q and 229 W", err, limit, want)
		}
	}
}

// bottomed are cards that no limit takes under some watts.
type bottomed struct {
	device.Sensors
	watts float64
}

func (b bottomed) Read(accelerator int) device.Reading {
	reading := b.Sensors.Read(accelerator)
	if reading.Watts < b.watts {
		reading.Watts = b.watts + math.Mod(reading.Watts, 1) // which keeps the sensor's refresh
	}
	return reading
}

func TestADrawThatNoLimitLowersRaisesTheFloorAndNotTheOvershoot(t *testing.T) {
	for watts, floor := range map[float64]site.Watts{205: 229, 262: 270, 405: 410} {
		bench, node := newBench(t, 1, "", rough, steady)
		bench.Cycles, bench.Sensors, bench.Ballast = 3, bottomed{node, watts}, nil
		r, err := bench.Run()
		if err != nil {
			t.Fatal(err)
		}
		var out strings.Builder
		r.Print(&out)
		printed := strings.Contains(out.String(), fmt.Sprintf("floor_w: %d\n", floor))
		if hw := r.Hardware; hw.Floor != floor || printed != (floor > 229) || hw.Overshoot > 0.07 || math.Abs(float64(hw.Idle)-watts) > 2 {
			t.Errorf("for cards that never draw under %.0f W it printed\n%s", watts, &out)
		}
	}
}

// locked are limits that take a time to write, under one lock for each card or one for all.
type locked struct {
	device.Limits
	locks []chan struct{}
}

func (l locked) SetLimit(accelerator int, _ site.Watts) error {
	lock := l.locks[accelerator%len(l.locks)]
	lock <- struct{}{}
	time.Sleep(45 * ms)
	<-lock
	return nil
}

func TestWritesGoSideBySideOnlyWhereThatIsQuicker(t *testing.T) {
	for count, want := range map[int]Writing{8: {360 * ms, 45 * ms}, 1: {360 * ms, 360 * ms}} {
		synctest.Test(t, func(t *testing.T) {
			var limits locked
			for range count {
				limits.locks = append(limits.locks, make(chan struct{}, 1))
			}
			begun := time.Now()
			bench := &Bench{Hardware: site.Hardware{Accelerators: 8}, Limits: limits}
			bench.Now, bench.Sleep = func() time.Duration { return time.Since(begun) }, func(time.Duration) error { return nil }
			if got, err := bench.compareWrites(); err != nil || got != want || got.Parallel() != (count > 1) {
				t.Errorf("under %d locks: %+v, %v", count, got, err)
			}
		})
	}
}

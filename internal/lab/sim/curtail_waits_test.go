package sim

import (
	"fmt"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/shed"
	"splay/internal/cluster/state"
	"splay/internal/power/curtail"
)

// firstTime runs a World on, and returns when something first holds of the leader's state. It fails if that takes longer than some time.
func firstTime(t *testing.T, w *World, within time.Duration, holds func(now site.Time, s *state.State) bool) time.Duration {
	t.Helper()
	for end := w.Now() + within; w.Now() < end; w.RunUntil(w.Now() + 20*time.Millisecond) {
		m := w.control.machine(w.Leader())
		if c := m.life.controller; holds(c.Time(m.local()), c.State()) {
			return w.Now()
		}
	}
	t.Fatalf("it did not come about within %v", within)
	return 0
}

func TestACurtailmentIsMetOnlyWithRoomForADeadNodesPeak(t *testing.T) {
	t.Parallel()
	const watts, peakW = 48000, 16000
	for _, scope := range []curtail.Scope{{}, curtail.OnFeeder(0)} {
		for _, after := range []time.Duration{100 * time.Millisecond, 2 * time.Second, 10 * time.Second} {
			t.Run(fmt.Sprint(scope, ", ", after, " after the silence"), func(t *testing.T) {
				t.Parallel()
				w, err := New(parse(t, `{"duration_s": 40, "site": {"cap_w": 60000, "nodes": 5, "accelerators_per_node": 8},
					"jobs": [{"name": "a", "count": 5, "accelerators": 8, "duty": 0.99}], "events": [{"at_s": 15, "do": "isolate", "target": "nodes:1"}]}`), Options{})
				if err != nil {
					t.Fatal(err)
				}
				w.RunUntil(15*time.Second + after)
				w.Propose(state.Command{Curtail: &state.Curtail{Scope: scope, Intervals: []state.Interval{{Watts: watts, For: time.Hour}}}}, func(state.Result) {})
				met := firstTime(t, w, 6*time.Second, func(now site.Time, s *state.State) bool {
					return len(s.Curtailments()) > 0 && shed.Followed(now, s, &s.Curtailments()[0])
				})
				run, err := w.Finish()
				if err != nil {
					t.Fatal(err)
				}
				// The silent node draws no more than its allocation, which is a fifth of the cap that it last heard of.
				const silentW = 60000 / 5
				if drawW := run.Power[met/(100*time.Millisecond)+1].DrawW; drawW-silentW+peakW > watts {
					t.Errorf("it was met at %v, when the site drew %.0f W, and could have drawn %.0f W", met, drawW, drawW-silentW+peakW)
				}
			})
		}
	}
}

func TestANamedLimitComesIntoForceBesideAnothersRamp(t *testing.T) {
	t.Parallel()
	for _, seal := range []string{"off", "on"} {
		for way, at := range map[string]time.Duration{"down": 30 * time.Second, "up": 90 * time.Second} {
			t.Run(fmt.Sprint("seal ", seal, ", ", way), func(t *testing.T) {
				t.Parallel()
				w, err := New(parse(t, `{"duration_s": 100, "settle_s": 15, "site": {"cap_w": 64000, "nodes": 4, "accelerators_per_node": 8, "swing_w": 30000, "swing_seal": %q,
					"wiring": [{"name": "rack", "nodes": 2, "hard_w": 30000}]}, "jobs": [{"name": "a", "count": 4, "accelerators": 8, "duty": 0.99}]}`, seal), Options{})
				if err != nil {
					t.Fatal(err)
				}
				w.RunUntil(10 * time.Second)
				interval := state.Interval{Watts: 15000, In: time.Minute, For: 10 * time.Second}
				w.Propose(state.Command{Curtail: &state.Curtail{Scope: curtail.Scope{Limit: "rack-1"}, Intervals: []state.Interval{interval}, Ramp: time.Minute}}, func(state.Result) {})
				w.RunUntil(at)
				w.Propose(state.Command{LowerLimits: []state.LimitCap{{Name: "rack-0", Watts: 24000}}}, func(state.Result) {})
				firstTime(t, w, 5*time.Second, func(_ site.Time, s *state.State) bool {
					limit, _ := s.Tree().Find("rack-0")
					return s.Confirmed(limit) == 24000
				})
				run, err := w.Finish()
				if err != nil {
					t.Fatal(err)
				}
				if got := run.Judge(); !got.Held() {
					t.Error(got.Promises)
				}
			})
		}
	}
}

// A named limit has no note of its own for dead nodes. Its new slices wait for a silent node for longer than the others take to give way.
func TestANamedLimitsCurtailmentIsMetOnlyWithRoomForADeadNodesPeak(t *testing.T) {
	t.Parallel()
	const watts, peakW = 48000, 16000
	for _, seal := range []string{"off", "on"} {
		for _, after := range []time.Duration{-20 * time.Millisecond, 100 * time.Millisecond, 10 * time.Second} {
			w, err := New(parse(t, `{"duration_s": 60, "site": {"cap_w": 60000, "swing_w": 30000, "swing_seal": %q, "nodes": 5, "accelerators_per_node": 8,
				"wiring": [{"name": "rack", "nodes": 5, "hard_w": 80000}]}, "jobs": [{"name": "a", "count": 5, "accelerators": 8, "duty": 0.99}]}`, seal), Options{})
			if err != nil {
				t.Fatal(err)
			}
			w.At(15*time.Second, func() { w.Isolate(false, NodeProcess(0)) })
			w.RunUntil(15*time.Second + after)
			w.Propose(state.Command{Curtail: &state.Curtail{Scope: curtail.Scope{Limit: "rack-0"}, Intervals: []state.Interval{{Watts: watts, For: time.Hour}}}}, func(state.Result) {})
			met := firstTime(t, w, 6*time.Second, func(now site.Time, s *state.State) bool {
				return len(s.Curtailments()) > 0 && shed.Followed(now, s, &s.Curtailments()[0])
			})
			mostW := float64(peakW)
			for node := 1; node < 5; node++ {
				drawW, _ := w.Plant.Node(node).Draw()
				mostW += drawW
			}
			if mostW > watts {
				t.Errorf("seal %s, ordered %v after the silence: it was met at %v, when the rack could have drawn %.0f W", seal, after, met, mostW)
			}
		}
	}
}

package sim

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/lab/record"
	"splay/internal/lab/scenario"
)

func parse(t testing.TB, text string, args ...any) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse(fmt.Appendf(nil, text, args...))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// records runs a scenario and returns all its files as one.
func records(t *testing.T, s *scenario.Scenario, workers int) []byte {
	t.Helper()
	return recordsWith(t, s, Options{Workers: workers})
}

func recordsWith(t *testing.T, s *scenario.Scenario, options Options) []byte {
	t.Helper()
	var all bytes.Buffer
	dir := t.TempDir()
	options.Grants = &all
	run, err := Run(t.Context(), s, options)
	if err != nil {
		t.Fatal(err)
	}
	if err := run.Write(dir, run.Judge()); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"power.csv", "jobs.csv"} {
		text, _ := os.ReadFile(filepath.Join(dir, name))
		all.Write(text)
	}
	return all.Bytes()
}

func TestASeedReplaysWhateverTheWorkers(t *testing.T) {
	s := parse(t, `{"duration_s": 5, "site": {"cap_w": 1.8e6, "nodes": 300, "accelerators_per_node": 4, "feeders": 3}, "network": {"loss": 0.01},
		"jobs": [{"name": "plain", "count": 100, "accelerators": 6, "period_s": [0.5, 1]},
			{"name": "hooked", "count": 50, "accelerators": 6, "period_s": 1, "hook": true, "work_s": [1, 3]},
			{"name": "late", "count": 30, "accelerators": 3, "submit_s": [0, 3]}],
		"events": [{"at_s": 1, "do": "kill", "target": "leader", "for_s": 2}, {"at_s": 2, "do": "power_off", "target": "nodes:20", "for_s": 1},
			{"at_s": 2, "do": "pause", "target": "feeder:1", "for_s": 1}]}`)
	first := records(t, s, 1)
	if !bytes.Equal(first, records(t, s, 4)) {
		t.Error("the records differ between 1 worker and 4")
	}
	if !bytes.Equal(recordsWith(t, s, Options{Allocators: 3}), recordsWith(t, s, Options{Allocators: 3, Workers: 4})) {
		t.Error("with allocators, the records differ between 1 worker and 4")
	}
	if s.Seed++; bytes.Equal(first, records(t, s, 1)) {
		t.Error("another seed gave the same records")
	}
}

// seen is what a run's records show of an event that lasts from 10 s to 14 s.
type seen struct {
	*testing.T
	*record.Run
}

func (s seen) row(at float64) record.Row { return s.Power[int(at*10)] }

func (s seen) leader(at int) float64 { return s.Column("leader")[10*at] }

func (s seen) want(ok bool, what string) {
	s.Helper()
	if !ok {
		s.Errorf("want %s\nbefore %+v\nduring %+v\nafter  %+v", what, s.row(9.9), s.row(13), s.row(29))
	}
}

func lapses(nodes int) func(seen) {
	return func(s seen) {
		s.want(s.row(9.9).LapsedNodes == 0 && s.row(13).LapsedNodes == nodes && s.row(29).LapsedNodes == 0, fmt.Sprint(nodes, " nodes to lapse and return"))
	}
}

func unnoticed(s seen) {
	s.want(!slices.ContainsFunc(s.Power, func(row record.Row) bool { return row.LapsedNodes > 0 }), "no lapse")
}

func failsOver(s seen) {
	unnoticed(s)
	s.want(s.leader(13) > 0 && s.leader(13) != s.leader(9), "another leader")
}

func TestEveryEventHasItsEffectAndBreaksNoPromise(t *testing.T) {
	for event, check := range map[string]func(seen){
		`"kill", "target": "leader"`:                      failsOver,
		`"pause", "target": "leader"`:                     failsOver,
		`"isolate", "target": "leader"`:                   failsOver,
		`"isolate", "target": "leader", "one_way": true`:  failsOver,
		`"stall_disk", "target": "leader"`:                failsOver,
		`"wipe", "target": "leader"`:                      failsOver,
		`"rollback", "target": "leader"`:                  failsOver,
		`"kill", "target": "follower"`:                    unnoticed,
		`"bad_sensor", "target": "nodes:8"`:               unnoticed,
		`"set_telemetry_lag", "lag_ms": 3000`:             unnoticed,
		`"kill", "target": "controllers:2"`:               lapses(8),
		`"kill", "target": "controllers:3"`:               lapses(8),
		`"set_network", "loss": 1`:                        lapses(8),
		`"kill", "target": "nodes:3"`:                     lapses(3),
		`"pause", "target": "nodes:2"`:                    lapses(2),
		`"isolate", "target": "feeder:1"`:                 lapses(4),
		`"isolate", "target": "nodes:1", "one_way": true`: lapses(1),
		`"set_cap", "cap_w": 60000`: func(s seen) {
			s.want(s.row(12).CapW == 60000 && s.row(14).CapW == 96000 && s.row(29).GrantedW > 60000, "the cap cut and restored")
		},
		`"power_off", "target": "nodes:8"`: func(s seen) {
			s.want(s.row(13).DrawW == 0 && s.row(29).Work > 0, "no draw, and then work again")
		},
		`"reset_limits", "target": "nodes:8"`: func(s seen) {
			s.want(s.row(10).PeakW > s.row(9.9).PeakW && s.row(11).PeakW <= float64(s.row(11).GrantedW), "a jump that is undone")
		},
		`"lock", "group": "old"`: func(s seen) { s.want(s.Column("r1")[100] > 0.7, "coherence") },
		`"cancel", "group": "old"`: func(s seen) {
			first, last := s.Jobs[0].Ended, s.Jobs[0].Ended
			for _, job := range s.Jobs[:19] {
				s.want(job.State == record.Cancelled, "every job cancelled")
				first, last = min(first, job.Ended), max(last, job.Ended)
			}
			s.want(first >= 10*time.Second && first < 11*time.Second && last > 12*time.Second && last < 15*time.Second, "the first job to end at once, and the rest in turn")
		},
	} {
		t.Run(event, func(t *testing.T) {
			run, err := Run(t.Context(), parse(t, `{"duration_s": 30, "site": {"cap_w": 96000, "nodes": 8, "accelerators_per_node": 8, "feeders": 2},
				"jobs": [{"name": "old", "count": 19, "accelerators": 3}, {"name": "new", "count": 6, "accelerators": 1, "submit_s": [8, 14], "work_s": 2}],
				"events": [{"at_s": 10, "for_s": 4, "do": %s}]}`, event), Options{})
			if err != nil {
				t.Fatal(err)
			}
			if summary := run.Judge(); !summary.Held() || summary.Jobs[record.Unanswered] > 0 {
				t.Errorf("%+v", summary)
			}
			check(seen{t, run})
		})
	}
}

// Three empty disks are past what splay promises, and the records must say so.
func TestLostJobsShow(t *testing.T) {
	run, err := Run(t.Context(), parse(t, `{"duration_s": 4, "site": {"cap_w": 9000, "nodes": 1, "accelerators_per_node": 4},
		"jobs": [{"name": "a", "count": 2, "accelerators": 4, "submit_s": 0}],
		"events": [{"at_s": 2, "do": "wipe", "target": "controllers:3", "for_s": 1}]}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	if summary := run.Judge(); summary.Jobs[record.Lost] != 2 || summary.Held() {
		t.Errorf("%+v", summary)
	}
}

func TestATimerIsNeverEarlyOnADriftingClock(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	w := &World{scenario: &scenario.Scenario{Network: scenario.Network{ClockDriftPPM: 2000}}}
	for range 10_000 {
		c := w.newClock(random)
		due := c.offset + mono.Time(random.Int64N(int64(24*time.Hour))-int64(warmUp))
		if late := c.local(c.virtual(due)).Sub(due); late < 0 || late > 3 {
			t.Fatalf("%+v wakes %v after %d", c, late, due)
		}
	}
}

// BenchmarkSite reports what a node costs for each simulated second, once the rhythms are known.
func BenchmarkSite(b *testing.B) {
	for _, name := range []string{"small", "halvard", "halvard-10x"} {
		b.Run(name, func(b *testing.B) {
			s, err := scenario.Load("../../../scenarios/" + name + ".json")
			if err != nil {
				b.Fatal(err)
			}
			s.DurationS, s.Events = scenario.MaxDurationS, nil
			w, err := New(s, Options{})
			if err != nil {
				b.Fatal(err)
			}
			w.RunUntil(20 * time.Second)
			for b.Loop() {
				w.RunUntil(w.Now() + time.Second)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*s.Site.Nodes), "µs/node-s")
		})
	}
}

func TestASlowNetworkDoesNotPassForLostJobs(t *testing.T) {
	run, err := Run(t.Context(), parse(t, `{"duration_s": 4, "site": {"cap_w": 9000, "nodes": 1, "accelerators_per_node": 4},
		"jobs": [{"name": "a", "count": 2, "accelerators": 4, "submit_s": 0}],
		"events": [{"at_s": 2, "do": "set_network", "delay_ms": 30000}]}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	if summary := run.Judge(); summary.Jobs[record.Running] != 1 || summary.Jobs[record.Queued] != 1 {
		t.Errorf("%+v", summary)
	}
}

package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"splay/internal/cluster/state"
	"splay/internal/lab/record"
)

// These tests are of a store's last order, which holds the feed up for its term, whatever the nodes do meanwhile.

// breaches returns those of a run that mention some words.
func breaches(summary *record.Summary, words string) (found []string) {
	for _, promise := range summary.Promises {
		for _, breach := range promise.Breaches {
			if strings.Contains(breach, words) {
				found = append(found, breach)
			}
		}
	}
	return found
}

func TestAStoreLetsGoForACurtailmentAtShortNotice(t *testing.T) {
	t.Parallel()
	for _, stopsAtOnce := range []bool{false, true} {
		t.Run(fmt.Sprint("stops at once: ", stopsAtOnce), func(t *testing.T) {
			t.Parallel()
			// So steep a ramp passes the swing budget, with or without a store.
			got := judged(t, storeSite, withStore(stopsAtOnce), `{"at_s": 80, "do": "curtail", "cap_w": 70000, "for_s": 10, "notice_s": 2, "ramp_s": 1}`)
			if over := breaches(got, "curtailment"); len(over) > 0 {
				t.Error(over)
			}
		})
	}
}

// Format 5 has no note of the store's orders.
func TestACutWaitsForASilentStoresOrderDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	s := parse(t, storeSite, withStore(true), `{"at_s": 70, "do": "mute_store", "for_s": 10}, {"at_s": 70.2, "do": "set_cap", "cap_w": 65000}`)
	run, err := Run(t.Context(), s, Options{Behind: state.Newest - state.V5})
	if err != nil {
		t.Fatal(err)
	}
	if got := run.Judge(); got.HighestDrawShare > 1.25 || got.SlowestCapCutS > 4 || got.Store.Throughput == 0 {
		t.Errorf("the feed carried %.2f of the cap in force, the cut took %.1f s, and the store %v", got.HighestDrawShare, got.SlowestCapCutS, got.Store)
	}
}

func TestACutWaitsForTheOrderOfAStoreThatTheWiringHasDropped(t *testing.T) {
	t.Parallel()
	readOnly := parse(t, storeSite, withStore(true), "").Site.Store.Description()
	readOnly.ReadOnly = true
	for name, wiring := range map[string]*state.Wiring{"dropped": {}, "only read": {Store: readOnly}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, err := New(parse(t, storeSite, withStore(true), `{"at_s": 70.2, "do": "set_cap", "cap_w": 65000}`), Options{})
			if err != nil {
				t.Fatal(err)
			}
			w.At(70*time.Second, func() { w.Propose(state.Command{SetWiring: wiring}, func(state.Result) {}) })
			run, err := w.Finish()
			if err != nil {
				t.Fatal(err)
			}
			if got := run.Judge(); got.HighestDrawShare > 1.25 || got.SlowestCapCutS > 4 {
				t.Errorf("the feed carried %.2f of the cap in force, and the cut took %.1f s", got.HighestDrawShare, got.SlowestCapCutS)
			}
		})
	}
}

package sim

import (
	"testing"
	"time"

	"splay/internal/lab/record"
)

// drainedSite has eight feeders, of which the last two are kept for a giant. Its start needs 487 W for each of their accelerators,
// where their own parts are 333 W in a minute and 200 W in 5 s.
const drainedSite = `{"duration_s": %d, "settle_s": 25,
	"site": {"cap_w": 512000, "nodes": 64, "accelerators_per_node": 4, "node_base_w": 2400, "feeders": 8, "idle_feeders": 2,
		"swing_w": 85333, "grid": [{"window_s": 5, "swing_w": 51200}]},
	"accelerator": {"peak_w": 2000, "floor_w": 654, "idle_w": 200, "actuation_ms": 230, "overshoot": 0.05},
	"jobs": [{"name": "giant", "count": 1, "accelerators": 64, "even": true, "period_s": 4, "duty": 0.75, "submit_s": 90},
		{"name": "small", "count": 48, "accelerators": 4, "even": true, "period_s": [2, 10], "exchange_w": 500}],
	"events": [%s]}`

// waited returns how long the giant of drainedSite waited to start.
func waited(t *testing.T, run *record.Run) time.Duration {
	t.Helper()
	giant := run.Jobs[0]
	defer func() { t.Log("the giant waited for", giant.Started-giant.Submitted) }()
	if giant.Started < giant.Submitted {
		t.Fatalf("the giant never started: %+v", giant)
	}
	return giant.Started - giant.Submitted
}

func TestAGiantOnWholeFeedersBorrowsTheOthersRoom(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		events string
		within time.Duration
		silent bool // nodes fall silent, which ends the guarantee for a window
	}{
		"no fault":             {``, 15 * time.Second, false},
		"the leader dies":      {`{"at_s": 95, "do": "kill", "target": "leader", "for_s": 3}`, 20 * time.Second, false},
		"the majority is down": {`{"at_s": 95, "do": "kill", "target": "controllers:2", "for_s": 5}`, 30 * time.Second, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run, guaranteed := runSealed(t, drainedSite, 130, c.events)
			if wait := waited(t, run); wait > c.within || !guaranteed[129] && !c.silent {
				t.Errorf("it waited for %v, and the limits are guaranteed at the end: %v", wait, guaranteed[129])
			}
			if got := run.Judge(); !got.Held() || run.Swing(25*time.Second, 130*time.Second) >= 85333 {
				t.Errorf("%+v", got.Promises)
			}
		})
	}
}

func TestLentRoomComesBack(t *testing.T) {
	t.Parallel()
	w := begin(t, 100, drainedSite, 420, "")
	loans := func() int { return len(w.Controller(w.Leader()).State().Lending().Loans) }
	if loans() == 0 {
		t.Fatal("nothing is lent while the giant waits")
	}
	w.RunUntil(420 * time.Second)
	if lending := w.Controller(w.Leader()).State().Lending(); loans() != 0 || !verdict(w).Guaranteed {
		t.Errorf("five minutes after the giant's start, the loans are %+v and the verdict is %+v", lending, verdict(w))
	}
}

func TestNodesThatMissAFailoverFreezeNoFeederOnceTheyAreBack(t *testing.T) {
	t.Parallel()
	run, _ := runSealed(t, drainedSite, 130, `{"at_s": 60, "do": "pause", "target": "nodes:24", "for_s": 20},
		{"at_s": 61, "do": "kill", "target": "leader", "for_s": 3}`)
	if wait, got := waited(t, run), run.Judge(); wait > 15*time.Second || !got.Held() {
		t.Errorf("the giant waited for %v, and the verdict is %+v", wait, got.Promises)
	}
}

func TestACutOrARampWhileRoomIsLentKeepsEveryPromise(t *testing.T) {
	t.Parallel()
	for seconds, event := range map[int]string{
		120: `{"at_s": 106, "do": "set_cap", "cap_w": 410000}`,
		240: `{"at_s": 230, "do": "curtail", "cap_w": 400000, "ramp_s": 120, "notice_s": 125, "for_s": 30}`,
	} {
		w := begin(t, 104, drainedSite, seconds, event)
		if len(w.Controller(w.Leader()).State().Lending().Loans) == 0 {
			t.Fatal("nothing is lent as the order comes")
		}
		if got := recordOf(t, w).Judge(); !got.Held() {
			t.Errorf("after %s: %+v", event, got.Promises)
		}
	}
}

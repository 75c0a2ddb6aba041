package admit

import (
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// failsAfter passes hours, with a new leader in each, and returns how many it took a job to fail, or -1.
func (r *rig) failsAfter(id site.JobID, hours int) int {
	for hour := range hours {
		r.apply(state.Command{Misfits: r.Misfits(r.now, 10)})
		if r.state.Job(id).State == state.Failed {
			return hour
		}
		restarted, err := state.Decode(r.state.Encode())
		if err != nil {
			r.Fatal(err)
		}
		r.now, r.Admitter = r.now.Add(time.Hour), New(restarted)
	}
	return -1
}

func TestAJobThatNoLongerFitsFailsAfterADayWhoeverLeads(t *testing.T) {
	for want, shrink := range map[string]func(*rig, int){
		"the caps can power 4": func(r *rig, size int) { r.setCap(4800 + site.Watts(size)*400) },
		`user "u" may hold 4`:  func(r *rig, size int) { r.setQuota("u", size) },
	} {
		r := newRig(t, 1, 8, 1)
		id := r.submit("u", 0, 8, 0)
		shrink(r, 4)
		early := r.failsAfter(id, 20)
		shrink(r, 8)
		early = max(early, r.failsAfter(id, 1))
		shrink(r, 4)
		if hours := r.failsAfter(id, 48); early >= 0 || hours != 24 || !strings.Contains(r.state.Job(id).Reason, want) {
			t.Errorf("it failed after %d and %d hours with %q, want 24 with %q", early, hours, r.state.Job(id).Reason, want)
		}
	}
}

func TestAMisfitOfFormat1KeepsItsDay(t *testing.T) {
	r := newRig(t, 1, 8, 1)
	r.state.SetVersion(state.V1)
	id := r.submit("u", 0, 8, 0)
	r.setCap(4800 + 400)
	r.apply(state.Command{Upgrade: state.Oldest})
	for hour := range 25 {
		if r.apply(state.Command{Misfits: r.Misfits(r.now, 10)}); (r.state.Job(id).State == state.Failed) != (hour == 24) {
			t.Fatalf("after %d hours it is %v", hour, r.state.Job(id).State)
		}
		r.now = r.now.Add(time.Hour)
	}
}

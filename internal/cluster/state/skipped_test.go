package state

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// claimedGang has a job of format 2 and two ranks, of which the first has been claimed. report has a rank
// say how long it has run, given when it began by the present clock, and returns the onset.
func claimedGang(t *testing.T) (r *rig, report func(site.NodeID, site.Time) site.Time) {
	r = format2Rig(t)
	r.start(r.add(Spec{Accelerators: 16, Retries: 1, TimeLimit: 10 * time.Minute}), 1, 2)
	r.ok(Command{Claim: &Claim{Node: 1, Job: 1, Attempt: 1, Nonce: 7}})
	return r, func(node site.NodeID, began site.Time) site.Time {
		ran := r.now.Add(time.Second).Sub(began) // each command takes the rig a second
		r.ok(Command{Progress: &Progress{Node: node, Job: 1, Attempt: 1, Ran: ran}})
		r.State = must(Decode(r.Encode()))
		return r.Job(1).Onset.At
	}
}

// A late rank goes by the latest count that the controllers have given it.
func TestALateRankKeepsItsGangsLimitAcrossARestart(t *testing.T) {
	r, report := claimedGang(t)
	first := report(1, r.now)
	r.now = r.now.Add(time.Minute)
	r.ok(Command{Skip: time.Minute})
	r.ok(Command{Claim: &Claim{Node: 2, Job: 1, Attempt: 1, Nonce: 8}})
	report(1, first)
	if late := report(2, r.now).Sub(first); late != 0 {
		t.Errorf("its limit ends %v after the first rank's", late)
	}
}

func TestAWrongClockTakesNoTimeFromALateRank(t *testing.T) {
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		r, report := claimedGang(t)
		first := report(1, r.now).Add(step)
		r.now = r.now.Add(time.Minute + step)
		r.ok(Command{Skip: step})
		for i, onset := range []site.Time{report(2, r.now), report(1, first), report(2, first.Add(time.Minute))} {
			if onset != first {
				t.Errorf("after a step of %v and %d reports, the onset is off by %v", step, i+1, onset.Sub(first))
			}
		}
	}
}

func TestAReportThatWasHeldUpGivesALateRankNoTime(t *testing.T) {
	r, report := claimedGang(t)
	first := report(1, r.now)
	r.now = r.now.Add(time.Minute)
	for i, held := range []time.Duration{9 * time.Second, 0, 9 * time.Second, 4 * time.Second, 0} {
		if late := report(1, first.Add(held)).Sub(first); late != 0 {
			t.Errorf("report %d, held up for %v, moved the onset by %v", i, held, late)
		}
	}
	copied := Progress{Node: 1, Job: 1, Attempt: 1, Ran: time.Second}
	r.ok(Command{Progress: &copied})
	if onset, _ := r.OnsetAfter(r.now, &copied); onset.At != first {
		t.Errorf("two copies of a report moved the onset by %v", onset.At.Sub(first))
	}
}

// The site clock has gained on the ranks' clocks, with no step that the leader skips.
func TestTwoReportsThatAgreeMoveAnOnsetLater(t *testing.T) {
	r, report := claimedGang(t)
	first := report(1, r.now).Add(5 * time.Second)
	r.now = r.now.Add(time.Minute)
	report(1, first)
	if early := first.Sub(report(1, first)); early != 0 {
		t.Errorf("a late rank is stopped %v early", early)
	}
}

func TestANewAttemptHasNoOnset(t *testing.T) {
	r, report := claimedGang(t)
	report(1, r.now)
	r.ok(Command{Ends: []End{
		{Node: 1, Status: wire.TaskStatus{Job: 1, Attempt: 1, State: wire.TaskFailed, ExitCode: 1}},
		{Node: 2, Status: wire.TaskStatus{Job: 1, Attempt: 1, State: wire.TaskStopped}},
	}})
	r.start(1, 1, 2)
	if onset := report(1, r.now); onset != 0 { // which is a late report of the first attempt
		t.Errorf("it began at %v", onset)
	}
}

func TestALateRankKeepsItsGangsLimitThoughTheFirstHasEnded(t *testing.T) {
	r, report := claimedGang(t)
	first := report(1, r.now)
	r.now = r.now.Add(time.Minute)
	r.ok(Command{Claim: &Claim{Node: 2, Job: 1, Attempt: 1, Nonce: 8}})
	second := report(2, r.now).Add(time.Minute)
	r.ok(Command{Ends: []End{{Node: 1, Status: wire.TaskStatus{Job: 1, Attempt: 1, State: wire.TaskDone}}}})
	r.now = r.now.Add(30 * time.Second)
	r.ok(Command{Skip: 30 * time.Second})
	if late := report(2, second).Sub(first); late != 0 {
		t.Errorf("its limit ends %v after the first rank's", late)
	}
}

// outlivingRank has a second rank that is claimed a minute late, and a first that then ends.
func outlivingRank(t *testing.T) (r *rig, report func(site.NodeID, site.Time) site.Time, first, second site.Time) {
	r, report = claimedGang(t)
	first = report(1, r.now)
	r.now = r.now.Add(time.Minute)
	r.ok(Command{Claim: &Claim{Node: 2, Job: 1, Attempt: 1, Nonce: 8}})
	second = r.now
	r.end(1, 1, wire.TaskDone, 0)
	return r, report, first, second
}

func TestARankThatOutlivesTheFirstIsNeverStoppedEarly(t *testing.T) {
	type outage struct{ length, step time.Duration }
	for name, outages := range map[string][]outage{
		"an outage longer than its lag": {{2 * time.Minute, 0}},
		"two outages":                   {{30 * time.Second, 0}, {40 * time.Second, 0}},
		"a fast clock":                  {{30 * time.Second, time.Hour}},
		"a fast clock, and an outage":   {{0, time.Hour}, {30 * time.Second, 0}},
		"a fast clock that is mended":   {{30 * time.Second, time.Hour}, {0, -time.Hour}},
		"a slow clock":                  {{0, -time.Hour}},
		"a slow clock that is mended":   {{0, -time.Hour}, {0, time.Hour}},
	} {
		r, report, first, second := outlivingRank(t)
		for i, o := range outages {
			r.now, first, second = r.now.Add(10*time.Second+o.length+o.step), first.Add(o.step), second.Add(o.step)
			r.ok(Command{Skip: o.length + o.step})
			for range 3 {
				if off := report(2, second).Sub(first); off < 0 || off > 0 && o.step >= 0 {
					t.Errorf("%s: after skip %d the onset is off by %v", name, i+1, off)
				}
			}
		}
	}
}

func TestAClaimThatIsDatedLateStopsNoRankEarly(t *testing.T) {
	for name, c := range map[string]struct{ step, beforeSkip time.Duration }{
		"it was held up":                 {0, 30 * time.Second},
		"it came just ahead of the skip": {time.Hour, 0},
	} {
		r, report, first, second := outlivingRank(t)
		r.now = r.now.Add(20*time.Second + c.step)
		r.ok(Command{Claim: &Claim{Node: 2, Job: 1, Attempt: 1, Nonce: 8}})
		r.now = r.now.Add(c.beforeSkip)
		r.ok(Command{Skip: c.step + c.beforeSkip})
		if early := first.Add(c.step).Sub(report(2, second.Add(c.step))); early != 0 {
			t.Errorf("%s, and the rank is stopped %v early", name, early)
		}
	}
}

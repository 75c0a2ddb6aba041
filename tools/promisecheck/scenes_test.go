package main

import (
	"slices"
	"testing"
	"time"
)

func second(s float64) instant { return at(s, 0).From }

func once(from, until float64) change { return change{{span: at(from, until), Outcome: acked}} }

func stintOf(key string, attempt, rank, ranks, node int, from, until float64) stint {
	cards := []string{"0", "1", "2", "3", "4", "5", "6", "7"}
	return stint{task: task{at(from, until), key, attempt, rank, gpusPerNode, false}, Node: node, Ranks: ranks, Cards: cards, Secret: "hush-00000001"}
}

// The stints of soundScenes, by their indexes.
const (
	crashedRank = iota
	peerOfCrash
	silencedRank
	peerOfSilence
	onSpare
	besideSpare
	borrower
	reclaimer
)

// soundScenes returns a record of eight nodes in which every check of every scene has evidence, and holds.
// A gang crashes, runs through an outage, loses a node, and is cancelled. A borrower is preempted for a guarantee.
func soundScenes() *record {
	r := &record{
		Load: at(0, 100), Ended: second(110), GridW: 3000,
		Submissions: []*submission{
			{Key: "check-0", User: "user-0", Submit: once(1, 1.1), Cancel: once(90, 90.1), Terms: terms{Project: "team-owner", Witnessed: true, Spares: true}},
			{Key: "check-1", User: "user-3", Submit: once(1, 1.1), Terms: terms{Project: "team-capped", Preemptible: true}},
			{Key: "check-2", User: "user-1", Submit: once(5, 5.1), Terms: terms{Project: "team-modest", Preemptible: true, Guaranteed: true}},
		},
		Stints: []stint{
			stintOf("check-0", 1, 0, 2, 0, 2, 10), stintOf("check-0", 1, 1, 2, 1, 2, 12),
			stintOf("check-0", 2, 0, 2, 0, 13, 55), stintOf("check-0", 2, 1, 2, 1, 13, 62),
			stintOf("check-0", 3, 0, 2, 2, 63, 92), stintOf("check-0", 3, 1, 2, 1, 63, 92),
			stintOf("check-1", 1, 0, 1, 3, 2, 7.2), stintOf("check-2", 1, 0, 1, 3, 7.5, 9),
		},
		Faults:       []fault{{at(20, 32), "an outage", noNode, true}, {at(50, 83), "a silence", 0, false}},
		Silences:     []silence{{span: at(50, 83), Node: 0}},
		Holds:        make([][]hold, 8),
		InForceReads: []capRead{{fresh(1.1, 1.2), 8*floorW + 1000}},
		Curtailments: []*curtailment{{Watts: 8*floorW + 1000, Tries: once(10, 10.1), Holds: at(30, 40)}},
		Secrets: []*secretOrder{
			{"user-0", "hush-00000000", once(0, 0.1)}, {"user-0", "hush-00000001", once(0.5, 0.6)},
			{"user-3", "hush-00000002", once(0, 0.1)}, {"user-1", "hush-00000003", once(0, 0.1)},
		},
		Glimpses:    []glimpse{{at(3, 3.1), "user-4", "ListJobs", []string{"check-0", "user-0"}}},
		Trespasses:  []trespass{{"user-4", "enter", 1, false}},
		Revocations: []*revocation{{Revoke: once(4, 4.1), Uses: append(once(3, 3.1), try{span: at(4.2, 4.3), Outcome: refused}), Session: at(3, 5)}},
	}
	r.Stints[crashedRank].Crashed = true
	r.Stints[peerOfCrash].Told, r.Stints[peerOfCrash].Cause = second(10.1), "peer_failed"
	r.Stints[borrower].Warned, r.Stints[borrower].Told, r.Stints[borrower].Cause = second(5.2), second(6.2), "preempted"
	r.Stints[borrower].Secret = "hush-00000002"
	r.Stints[reclaimer].Secret, r.Stints[reclaimer].Finished = "hush-00000003", true
	r.Holds[0] = []hold{leased(1, 1.5, 1000)}
	for range r.Holds {
		r.Draws = append(r.Draws, []draw{{at(0, 110), floorW, 0}})
	}
	r.Draws[0] = []draw{{at(0, 25), floorW + 3000, 0}, {at(25, 26), floorW + 2000, 0}, {at(26, 110), floorW, 0}}
	return r
}

// breaches returns what the check of a name finds, in whichever scene has it.
func breaches(t *testing.T, name string, r *record) *verdict {
	for _, s := range scenes {
		all := slices.Concat(checks, s.checks)
		if i := slices.IndexFunc(all, func(c check) bool { return c.name == name }); i >= 0 {
			v := new(verdict)
			all[i].judge(r, v)
			return v
		}
	}
	t.Fatalf("there is no check %q", name)
	return nil
}

var scenePlants = []struct {
	check, fault string
	do           func(*record)
}{
	{"cards", "a start before the last task has gone", func(r *record) { r.Stints[reclaimer].From = second(7.1) }},
	{"stops", "a task that dies in an outage", func(r *record) { r.Stints[silencedRank].Until = second(25) }},
	{"stops", "a job that is stopped just after an outage", func(r *record) { r.Stints[peerOfSilence].Told = second(33) }},
	{"stops", "a job that is lost to a short silence", func(r *record) { r.Silences[0].span = at(52, 55) }},
	{"stops", "a job that is lost to another node's silence", func(r *record) { r.Silences[0].Node = 5 }},
	{"stops", "a job with no witnesses that is lost to a silence", func(r *record) { r.Submissions[0].Terms.Witnessed = false }},
	{"stops", "a preemption within a guarantee", func(r *record) { r.Submissions[1].Terms.Guaranteed = true }},
	{"stops", "a preemption that was not allowed", func(r *record) { r.Submissions[1].Terms.Preemptible = false }},
	{"stops", "a hang that is none", func(r *record) { r.Stints[borrower].Cause = "hung" }},
	{"stops", "a time limit that comes early", func(r *record) {
		r.Stints[borrower].Cause, r.Submissions[1].Terms.Limit = "time_limit", 8*time.Second
	}},
	{"notices", "no warning", func(r *record) { r.Stints[borrower].Warned = 0 }},
	{"notices", "a late warning", func(r *record) { r.Stints[borrower].Warned = second(5.6) }},
	{"notices", "no file", func(r *record) { r.Stints[peerOfCrash].Cause = "none" }},
	{"restarts", "a sound rank that moves", func(r *record) { r.Stints[peerOfSilence].Node = 4 }},
	{"restarts", "a node that is given away", func(r *record) { r.Stints = append(r.Stints, stintOf("check-1", 2, 0, 1, 1, 12.2, 12.8)) }},
	{"recovery", "a restart that waits for the node", func(r *record) { r.Stints[onSpare].From, r.Stints[besideSpare].From = second(84), second(84) }},
	{"recovery", "a slow restart under one leader", func(r *record) { r.Stints[onSpare].From, r.Stints[besideSpare].From = second(75), second(75) }},
	{"recovery", "no restart", func(r *record) { r.Stints = r.Stints[:onSpare] }},
	{"in force", "one watt too many", func(r *record) { r.Holds[0][0].Watts++ }},
	{"standing", "a node that renews for ever", func(r *record) { r.Holds[1] = []hold{leased(109, 109.5, 0)} }},
	{"grid", "one watt too many, in two steps", func(r *record) { r.Draws[0][0].Watts++ }},
	{"curtailed", "a draw that comes down late", func(r *record) { r.Draws[0][1].Until, r.Draws[0][2].From = second(30.01), second(30.01) }},
	{"projects", "a job that borrows and is not preemptible", func(r *record) {
		r.Submissions[1].Terms.Preemptible, r.Stints[borrower].GPUs = false, 9
	}},
	{"projects", "more borrowed than is allowed", func(r *record) { r.Stints[borrower].GPUs = 17 }},
	{"reclaim", "a long wait", func(r *record) { r.Stints[reclaimer].span = at(10.2, 12) }},
	{"reclaim", "no start", func(r *record) { r.Stints = r.Stints[:reclaimer] }},
	{"privacy", "another project's job", func(r *record) { r.Glimpses[0].Marks[0] = "check-1" }},
	{"privacy", "another project's user", func(r *record) { r.Glimpses[0].Marks[1] = "user-1" }},
	{"secrets", "another user's", func(r *record) { r.Stints[borrower].Secret = "hush-00000003" }},
	{"secrets", "one from before the submission", func(r *record) { r.Stints[crashedRank].Secret = "hush-00000000" }},
	{"secrets", "one from before the last attempt", func(r *record) {
		r.Secrets = append(r.Secrets, &secretOrder{"user-0", "hush-00000004", once(11, 11.1)})
	}},
	{"secrets", "one in an answer", func(r *record) { r.Glimpses[0].Marks[0] = "hush-00000001" }},
	{"secrets", "one on a disk", func(r *record) { r.Spills = []string{"raft.db"} }},
	{"trespass", "a shell in another's job", func(r *record) { r.Trespasses[0].Allowed = true }},
	{"revoked", "a change", func(r *record) { r.Revocations[0].Uses[1].Outcome = acked }},
	{"revoked", "a session that goes on", func(r *record) { r.Revocations[0].Session.Until = second(5.5) }},
}

func TestEachScenesPlantedFaultIsCaught(t *testing.T) {
	planted := map[string]bool{}
	for _, plant := range scenePlants {
		r := soundScenes()
		if v := breaches(t, plant.check, r); len(v.broken) > 0 || v.untested {
			t.Fatalf("%s, of a sound record: %s: %q", plant.check, v.evidence, v.broken)
		}
		plant.do(r)
		if len(breaches(t, plant.check, r).broken) == 0 {
			t.Errorf("%s missed %s", plant.check, plant.fault)
		}
		planted[plant.check] = true
	}
	for _, s := range scenes {
		for _, c := range s.checks {
			if !planted[c.name] {
				t.Errorf("no fault is planted for %s", c.name)
			}
		}
	}
}

func TestEachLieIsCaughtInASoundRecord(t *testing.T) {
	for name, lie := range lies {
		r := soundScenes()
		if slices.ContainsFunc(checks, func(c check) bool { return c.name == name }) {
			r = sound()
		}
		lie(r)
		if len(breaches(t, name, r).broken) == 0 {
			t.Errorf("%s missed its lie", name)
		}
	}
}

func TestOnlyAnUrgentJobMayReplaceItsVictimAfterACut(t *testing.T) {
	for _, c := range []struct {
		priority int32
		gpus     int
		allowed  bool
	}{{urgentPriority, 8, true}, {urgentPriority, 9, false}, {0, 8, false}} {
		r := sound()
		r.Submissions = append(r.Submissions, &submission{Priority: c.priority, Submit: change{{span: at(6, 6.1), Outcome: acked, Job: 3}}})
		stays := jobView{1, running, 1, 8, 2}
		r.JobReads = append(r.JobReads,
			jobRead{fresh(6.2, 6.3), true, []jobView{stays}},
			jobRead{fresh(6.4, 6.5), true, []jobView{stays, {3, running, 1, c.gpus, 1}}})
		if v := breaches(t, "3 budget", r); c.allowed != (len(v.broken) == 0) {
			t.Errorf("%+v: %q", c, v.broken)
		}
	}
}

package faults

import (
	"fmt"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
)

// Jobs with witnesses have agents that are down, and nodes that are cut off, for spans near what a job outlasts.
// Each trial is played with no election, and again with one at a random instant. The election may have an attempt
// ended later, but must end none that would have run on.
func TestElectionSearch(t *testing.T) {
	ended := 0
	for n := range (*seeds + 9) / 10 {
		seed := *firstSeed + n
		calm, elected := playAroundElection(t, seed, false), playAroundElection(t, seed, true)
		ended += len(calm)
		for job, why := range elected {
			if calm[job] == "" {
				t.Errorf("seed %d: only with an election, the first attempt of job %d has ended: %s", seed, job, why)
			}
		}
	}
	if *seeds >= 50 && ended == 0 {
		t.Error("no fault ended an attempt")
	}
}

// playAroundElection returns the jobs whose first attempts have ended, with their stories.
func playAroundElection(t *testing.T, seed int64, elects bool) map[site.JobID]string {
	t.Helper()
	const jobs, submitted = 3, 40 * time.Second // by which time the witnesses have been up for a term
	trial := newTrial(seed)
	s, err := scenario.Parse(fmt.Appendf(nil, `{"seed": %d, "duration_s": 3600, "settle_s": 0,
		"site": {"cap_w": 64000, "nodes": 8, "accelerators_per_node": 4, "controllers": 3, "swing_w": 640000, "swing_seal": "off"},
		"jobs": [{"name": "plain", "count": 1, "accelerators": 4}]}`, seed))
	if err != nil {
		t.Fatal(err)
	}
	trial.scenario = s
	trial.World, err = sim.New(s, sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	trial.RunUntil(submitted)
	span := pick(trial, 30*time.Second, time.Minute)
	var ids []site.JobID
	for i := range jobs {
		group := scenario.DefaultGroup(2000)
		group.Name, group.User, group.Accelerators = fmt.Sprint("vouched-", i), "ada", 4
		trial.newJob(&group, group.Name)
		spec := state.Spec{Name: group.Name, User: "ada", Accelerators: 4, RequeueAfter: span}
		trial.Propose(state.Command{Submit: &state.Submit{Spec: spec, Key: group.Name}}, func(result state.Result) { ids = append(ids, result.Job) })
	}
	trial.RunUntil(submitted + time.Second)

	struck := trial.Now() + trial.upTo(span/6)
	for _, id := range ids {
		node := sim.NodeProcess(int(trial.Controller(trial.Leader()).State().Job(id).Placement[0].Node) - 1)
		lasts := pick(trial, trial.upTo(span/3), trial.upTo(span/3), span)
		how := pick(trial, scenario.Kill, scenario.Pause)
		trial.At(struck, func() { trial.At(struck+lasts, trial.Hit(how, node)) })
	}
	if election := struck + trial.upTo(span/4); elects {
		trial.At(election, func() { trial.Hit(scenario.Kill, sim.ControllerProcess(trial.Leader())) })
	}
	trial.RunUntil(struck + span + 5*time.Second)
	if err := trial.Err(); err != nil {
		t.Fatal(err)
	}
	ended := map[site.JobID]string{}
	for _, id := range ids {
		if job := trial.Controller(trial.Leader()).State().Job(id); job.AttemptNumber != 1 || job.State != state.Running {
			ended[id] = fmt.Sprint(job.Events)
		}
	}
	return ended
}

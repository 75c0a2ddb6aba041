package main

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/wire"
)

// promptly is how soon a team should have what it is guaranteed.
const promptly = state.DefaultGrace + 5*time.Second

// team is a user with a project of the same name.
type team struct {
	name string
	// part is its guarantee, as a part of the site.
	part float64
	// queued counts its waiting jobs by their size.
	queued map[int]int
	// owed is for how long it has had a job within its guarantee waiting beside another's borrower, with none of its jobs starting.
	owed time.Duration
	// spells counts such waits, late those that were not over promptly, and longest is the longest.
	spells, late int
	longest      time.Duration
}

// teamsWorld replays jobs that can be preempted. Each takes all of its grace period, and later goes on from where it was stopped.
type teamsWorld struct {
	*world
	teams       []*team
	byName      map[string]*team
	ending      map[time.Duration][]state.Start
	preemptions int
}

// replayTeams is replay for users with guarantees. A part firm of the jobs that fit their guarantee are not preemptible.
func replayTeams(jobs []*job, o options, teams []*team, firm float64) (result outcome, preemptions int) {
	w := &teamsWorld{world: newWorld(jobs, o), teams: teams, byName: map[string]*team{}, ending: map[time.Duration][]state.Start{}}
	for _, t := range teams {
		t.queued, w.byName[t.name] = map[int]int{}, t
		terms := &state.SetGuarantee{Accelerators: new(int(t.part * float64(o.nodes*o.width)))}
		w.apply(state.Command{SetProject: &state.SetProject{Name: t.name, Everyone: new(true), Guarantee: terms}})
	}
	random := rand.New(rand.NewPCG(1, 0))
	for coming := jobs; len(coming)+w.state.Count(state.Queued) > 0 && w.now < week; w.now += time.Second {
		w.endAttempts()
		for ; len(coming) > 0 && coming[0].submitted <= w.now; coming = coming[1:] {
			w.submitFor(coming[0], random.Float64() < firm)
		}
		for w.admitter.Wake(); w.plan(); {
		}
		w.countOwed()
		if w.state.Count(state.Queued) > 0 {
			result.backlog += time.Second
			result.used += float64(w.state.Total().Used) / float64(o.nodes*o.width)
		}
	}
	result.used /= max(1, result.backlog.Seconds())
	return result, w.preemptions
}

func (w *teamsWorld) submitFor(j *job, firm bool) {
	spec := state.Spec{User: j.user, Project: j.user, Accelerators: j.size, Shape: state.Even}
	spec.Preemptible = !firm || j.size > w.state.Account(j.user).Guaranteed
	if w.split {
		spec.Shape = state.Split
	}
	w.apply(state.Command{Submit: &state.Submit{Spec: spec}})
	w.byName[j.user].queued[j.size]++
}

func (w *teamsWorld) endAttempts() {
	for _, attempt := range w.ending[w.now] {
		job, j := w.state.Job(attempt.Job), w.jobs[attempt.Job-1]
		if !job.State.Placed() || job.AttemptNumber != attempt.Attempt {
			continue
		}
		status := wire.TaskStatus{Job: job.ID, Attempt: attempt.Attempt, State: wire.TaskDone}
		if job.State == state.Stopping {
			status.State = wire.TaskStopped
			j.length = max(j.length-(w.now-j.start), time.Second)
			w.byName[j.user].queued[j.size]++
		}
		for _, piece := range job.Placement {
			w.apply(state.Command{Ends: []state.End{{Node: piece.Node, Status: status}}})
		}
	}
	delete(w.ending, w.now)
}

// plan starts or preempts some jobs, and reports whether there were any.
func (w *teamsWorld) plan() bool {
	plan := w.admitter.Plan(epoch.Add(w.now), func(*state.Job, []state.Piece) bool { return true })
	if plan.Empty() {
		return false
	}
	w.apply(state.Command{Starts: plan.Starts, Preemptions: plan.Preemptions, Nominations: plan.Nominations})
	endIn := func(span time.Duration, id site.JobID, attempt uint32) {
		w.ending[w.now+span] = append(w.ending[w.now+span], state.Start{Job: id, Attempt: attempt})
	}
	for _, start := range plan.Starts {
		j := w.jobs[start.Job-1]
		j.start = w.now
		endIn(j.length, start.Job, start.Attempt)
		w.byName[j.user].queued[j.size]--
		w.byName[j.user].owed = 0
	}
	for _, p := range plan.Preemptions {
		endIn(state.DefaultGrace, p.Job, p.Attempt)
	}
	w.preemptions += len(plan.Preemptions)
	return true
}

func (w *teamsWorld) countOwed() {
	borrowed := 0
	for _, t := range w.teams {
		account := w.state.Account(t.name)
		borrowed += max(account.Held.All-account.Guaranteed, 0)
	}
	for _, t := range w.teams {
		account, within := w.state.Account(t.name), false
		for size, count := range t.queued {
			within = within || count > 0 && account.Covers(size)
		}
		if !within || borrowed == 0 {
			t.owed = 0
			continue
		}
		t.owed += time.Second
		t.longest = max(t.longest, t.owed)
		if t.owed == time.Second {
			t.spells++
		}
		if t.owed == promptly+time.Second {
			t.late++
		}
	}
}

func reportTeams(out io.Writer, jobs []*job, o options, teams []*team, firm float64) {
	result, preemptions := replayTeams(jobs, o, teams, firm)
	fmt.Fprintf(out, "%d jobs on %d accelerators; backlog for %.0f h, with %.2f%% in use; %d preemptions\n",
		len(jobs), o.nodes*o.width, result.backlog.Hours(), 100*result.used, preemptions)
	for _, t := range teams {
		fmt.Fprintf(out, "%s, with %.0f%%: waited within its guarantee beside a borrower %d times, %d of them for over %v, and at most %v\n",
			t.name, 100*t.part, t.spells, t.late, promptly, t.longest)
	}
}

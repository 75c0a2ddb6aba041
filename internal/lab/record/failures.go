package record

import (
	"fmt"
	"slices"
	"strconv"

	"splay/internal/lab/plant"
	"splay/internal/lab/scenario"
)

// Failure is what came of one event that was aimed at a job.
type Failure struct {
	AtS   float64         `json:"at_s"`
	Do    scenario.Action `json:"do"`
	Group string          `json:"group"`
	// Missed says that the job was not running, so that the event did nothing.
	Missed bool `json:"missed,omitzero"`
	// RestartS is the time until the last rank of the job's next attempt began. It is 0 if there was no such attempt.
	RestartS float64 `json:"restart_s,omitzero"`
}

func (f Failure) String() string {
	what := fmt.Sprintf("%s of %s at %g s: ", f.Do, f.Group, f.AtS)
	if f.Missed {
		return what + "missed, since the job was not running"
	}
	if f.RestartS == 0 {
		return what + "the job did not start again"
	}
	return what + fmt.Sprintf("the job started again after %.2f s", f.RestartS)
}

// StruckJob is how a job that faults were aimed at fared over the whole run.
type StruckJob struct {
	Attempts  int     `json:"attempts"`
	KeptWorkS float64 `json:"kept_work_s"` // at full speed
}

func (j *Job) struck() StruckJob {
	struck := StruckJob{Attempts: len(j.Attempts), KeptWorkS: j.ProgressS}
	for _, attempt := range j.Attempts {
		struck.KeptWorkS -= attempt.LostS
	}
	return struck
}

// measureFailures works out the kept goodput and the times to restart. It needs the summary's Goodput.
func (r *Run) measureFailures(s *Summary) {
	sc := r.Scenario
	settled := startOf(r.settledRow())
	lost := 0.0 // accelerator-seconds
	for _, job := range r.Jobs {
		for _, attempt := range job.Attempts {
			if attempt.Ended == Never || attempt.Ended >= settled {
				lost += float64(job.Group.Accelerators) * attempt.LostS
			}
		}
	}
	s.KeptGoodput = s.Goodput - lost/float64(sc.Accelerators())/(sc.Duration()-settled).Seconds()
	s.RestartS = map[scenario.Action]float64{}
	s.Struck = map[string]StruckJob{}
	for _, step := range sc.Steps() {
		e := &sc.Events[step.Event]
		if step.Undo || !e.Do.HitsJob() {
			continue
		}
		failure := r.failure(e)
		s.Failures = append(s.Failures, failure)
		s.Struck[e.Group] = r.onlyJob(e.Group).struck()
		if failure.RestartS > 0 {
			s.RestartS[e.Do] = max(s.RestartS[e.Do], failure.RestartS)
		}
	}
}

// onlyJob returns the job of a group of one.
func (r *Run) onlyJob(group string) *Job {
	return &r.Jobs[slices.IndexFunc(r.Jobs, func(job Job) bool { return job.Group.Name == group })]
}

func (r *Run) failure(e *scenario.Event) Failure {
	failure := Failure{AtS: e.AtS, Do: e.Do, Group: e.Group, Missed: true}
	at := scenario.Seconds(e.AtS)
	for _, attempt := range r.onlyJob(e.Group).Attempts {
		if attempt.Running > at {
			failure.RestartS = (attempt.Running - at).Seconds()
			break
		}
		if attempt.Running != Never && (attempt.Ended == Never || attempt.Ended >= at) {
			failure.Missed = false
		}
	}
	return failure
}

// judgeAttempts checks a run in which events strike jobs. No two attempts of a job may overlap, and a job must start
// again while it has retries left. Unlike [Job.Doubled], an overlap counts a single rank that outlives its attempt.
func (r *Run) judgeAttempts(p *Promise, s *Summary) {
	if len(s.Failures) == 0 {
		return
	}
	r.noJob(p, "had two attempts at once", func(job Job) bool { return overlap(job.Attempts) })
	struck := map[string]int{}
	for _, failure := range s.Failures {
		if failure.Missed {
			continue
		}
		struck[failure.Group]++
		job := r.onlyJob(failure.Group)
		owed := struck[failure.Group] <= job.Group.Retries && job.State != Cancelled
		if owed && failure.RestartS == 0 {
			p.breach("%s had retries, and never started again after the %s at %g s", job.Name, failure.Do, failure.AtS)
		}
	}
}

// overlap reports whether one of a job's attempts started before the one before it had ended.
func overlap(attempts []plant.Attempt) bool {
	for i := 1; i < len(attempts); i++ {
		ended := attempts[i-1].Ended
		if ended == Never || ended > attempts[i].Started {
			return true
		}
	}
	return false
}

// mayHaveFailed reports whether events give a group's jobs cause to fail. They do if the group met more faults than
// it has retries, or if a job lost a node that it may have shared with others.
func (r *Run) mayHaveFailed(group *scenario.Group) bool {
	faults := 0
	for e := range r.events {
		if e.Do.HitsJob() && e.Group == group.Name {
			faults++
		}
		if e.Do == scenario.LoseNode && r.onlyJob(e.Group).Group.Accelerators%r.Scenario.Site.AcceleratorsPerNode != 0 {
			return true
		}
	}
	return faults > group.Retries
}

// nodesLost returns how many nodes the events may have kept from their jobs at some time in a stretch.
func (r *Run) nodesLost(during stretch) int {
	lost := 0
	for e, when := range r.events {
		if e.Do == scenario.LoseNode && when.touches(during) {
			lost++
		}
	}
	return lost
}

func (r *Run) attemptsTable() [][]string {
	table := [][]string{{"job", "attempt", "started_s", "running_s", "ended_s", "lost_work_s"}}
	for _, job := range r.Jobs {
		for _, a := range job.Attempts {
			table = append(table, []string{
				job.Name, strconv.Itoa(int(a.Number)), instant(a.Started), instant(a.Running), instant(a.Ended), Number(a.LostS, 6),
			})
		}
	}
	return table
}

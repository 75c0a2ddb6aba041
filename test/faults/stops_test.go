package faults

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/lab/scenario"
	"splay/internal/power/wire"
)

// TestStopSearch is [TestRestartSearch] with more hangs, and with a third gang that runs from an image, is given notice of
// its stops, and is queued again at its time limit and by hand. Beside all that the other search demands:
//
//   - no attempt is called hung that was not struck, and each that hangs is ended, or pointed out if it hung in its set-up;
//   - no task runs while its gang waits for its image;
//   - no requeue uses a retry, and the third gang runs again in the end.
func TestStopSearch(t *testing.T) {
	mustHappen := []string{
		"hangs ended", "requeues", "signals", "pulls", "attempts of the third gang", "elections", "partitions", "outages", "restores", "curtailments", "seals",
	}
	searchSome(t, (*seeds+49)/50, mustHappen, func(t *trial) { t.instead = (&yard{trial: t, stops: &stops{}}).run })
}

// Its work had only been seen under a low limit, so the draw of its exchange passed for work.
func TestAGangThatHangsSecondsAfterARestartIsEnded(t *testing.T) {
	trial := newTrial(5007)
	trial.instead = (&yard{trial: trial, stops: &stops{}}).run
	if err := trial.run(); err != nil {
		t.Fatal(err)
	}
}

// Some ranks had only kept the pace of one that was held back, so the draw of their exchange passed for work.
func TestAGangThatHangsSoonAfterOneRankHasSlowedItIsEnded(t *testing.T) {
	trial := newTrial(13)
	trial.instead = (&yard{trial: trial, stops: &stops{}}).run
	if err := trial.run(); err != nil {
		t.Fatal(err)
	}
}

// stops is what that search adds to a yard.
type stops struct {
	third site.JobID
	// struck has the attempts of the first two gangs that some fault has hit, and hung the latest that was made to hang.
	struck map[gangAttempt]bool
	hung   [2]uint32
	// began has when each gang's latest attempt was first seen, and young says that the one that hangs was struck within setsUpWithin of that.
	began [2]time.Duration
	young [2]bool
}

// setsUpWithin is how soon after its placement an attempt of the first two gangs may still have done no work.
const setsUpWithin = 4 * time.Second

type gangAttempt struct {
	gang   int
	number uint32
}

func (y *yard) submitThird() {
	y.stops.struck = map[gangAttempt]bool{}
	group := scenario.DefaultGroup(2000)
	group.Name, group.User, group.Accelerators = "third", "ada", 8
	y.newJob(&group, "third")
	spec := state.Spec{
		Name: "third", User: "ada", Accelerators: 8, Shape: state.Even, Priority: 2, Command: []string{"train"}, Image: "registry.example/train:1",
		TimeLimit: 50 * time.Second, Grace: 5 * time.Second, RequeueAtLimit: true, Signal: site.Signal(syscall.SIGUSR1), NoticeSpan: 20 * time.Second,
		StallAfter: 30 * time.Second, RequeueAfter: pick(y.trial, 0, state.MinRequeueAfter),
	}
	y.Propose(state.Command{Submit: &state.Submit{Spec: spec, Key: "third"}}, func(result state.Result) {
		if result.Refusal != nil {
			y.failf("%v", result.Refusal)
		}
		y.stops.third = result.Job
	})
	y.after(time.Second, y.pull)
}

// pull has some of the nodes that wait for the image get it, for as long as the trial lasts.
func (y *yard) pull() {
	y.after(y.upTo(5*time.Second), y.pull)
	job := y.thirdGang()
	if job == nil || job.Pulling == 0 {
		return
	}
	node := pick(y.trial, job.Placement...).Node
	y.tally["pulls"]++
	y.Propose(state.Command{Pulled: &state.Pulled{Node: node, Job: job.ID, Attempt: job.AttemptNumber, Done: true}}, func(state.Result) {})
}

func (y *yard) thirdGang() *state.Job {
	if y.last == nil {
		return nil
	}
	return y.last.Job(y.stops.third)
}

// order has a user requeue or signal the third gang.
func (y *yard) order(time.Duration) {
	job := y.thirdGang()
	if job == nil {
		return
	}
	kind, command := "requeues", state.Command{RequeueJob: &state.RequeueJob{Job: job.ID, Attempt: job.AttemptNumber}}
	if y.random.IntN(3) == 0 {
		kind, command = "signals", state.Command{SignalJob: &state.SignalJob{Job: job.ID, Attempt: job.AttemptNumber, Signal: job.Signal}}
	}
	y.say("order one of the %s", kind)
	y.Propose(command, func(result state.Result) {
		if result.Refusal == nil {
			y.tally[kind]++
		}
	})
}

func (y *yard) hang(span time.Duration) { y.strikeWith(scenario.Hang, span) }

// noteStrike records which attempt of a gang the plant was running as a fault hit it.
func (y *yard) noteStrike(fault scenario.JobFault) {
	gang := 0
	if fault.Group == "pair" {
		gang = 1
	}
	job := y.last.Job(y.JobID(gang))
	for _, piece := range job.Placement {
		if y.Plant.Node(int(piece.Node)-1).Runs(job.ID, job.AttemptNumber) && fault.Do == scenario.Hang {
			if y.stops.hung[gang] != job.AttemptNumber {
				y.stops.young[gang] = y.Now()-y.stops.began[gang] < setsUpWithin
			}
			y.stops.hung[gang] = job.AttemptNumber
		}
	}
	y.stops.struck[gangAttempt{gang, job.AttemptNumber}] = true
}

func (y *yard) judgeStops(before, after *state.State) {
	for gang := range 2 {
		was, is := before.Job(y.JobID(gang)), after.Job(y.JobID(gang))
		if is.AttemptNumber != was.AttemptNumber {
			y.stops.began[gang] = y.Now()
		}
		if is.Hung == was.Hung || is.Hung == (state.Hung{}) {
			continue
		}
		// A restored state may not show the attempt that was struck.
		if !y.stops.struck[gangAttempt{gang, is.AttemptNumber}] && y.tally["restores"] == 0 {
			y.failf("attempt %d of job %d was called hung", is.AttemptNumber, is.ID)
		}
		y.tally["hangs ended"]++
	}
	third := after.Job(y.stops.third)
	if third == nil {
		return
	}
	if was := before.Job(third.ID); was != nil && third.AttemptNumber > was.AttemptNumber {
		y.tally["attempts of the third gang"]++
	}
	if third.Failures > 0 || third.Hung != (state.Hung{}) {
		y.failf("the third gang has used a retry, or was called hung: %v", third.Events)
	}
	for _, piece := range third.Placement {
		for _, task := range after.Node(piece.Node).Assignment.Tasks {
			// A restored state may have marks that the lost cluster had taken off.
			waits := task.Job == third.ID && task.Pull != wire.NoPull && !task.Stop && y.tally["restores"] == 0
			if waits && y.Plant.Node(int(piece.Node)-1).Runs(task.Job, task.Attempt) {
				y.failf("the third gang runs on node %d while it waits for its image", piece.Node)
			}
		}
	}
}

// alertsOfSetUp reports whether the leader points a job out for its slow set-up. It ends no set-up, which may be loading a checkpoint.
func (y *yard) alertsOfSetUp(job site.JobID) bool {
	leader := y.Controller(y.Leader())
	return leader != nil && strings.HasPrefix(leader.JobNews(job).Why, "possibly hung: it has been setting up")
}

// finishStops follows the cancelling of the jobs that wait.
func (y *yard) finishStops() {
	for gang, attempt := range y.stops.hung {
		y.await("the end of an attempt that hangs", 10*time.Minute, func() bool {
			job := y.last.Job(y.JobID(gang))
			return job.AttemptNumber != attempt || job.State != state.Running || y.stops.young[gang] && y.alertsOfSetUp(job.ID)
		})
	}
	y.await("the third gang running", 10*time.Minute, func() bool {
		job := y.thirdGang()
		return job.State == state.Running && job.Pulling == 0 || len(job.LostOn) > state.MaxLosses
	})
	y.Propose(state.Command{Cancel: &state.Cancel{Job: y.stops.third}}, func(state.Result) {})
}

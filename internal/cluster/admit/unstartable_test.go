package admit

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

const day = 24 * time.Hour

// judgeFor passes some time in steps of five minutes, in which the leader only looks for unstartable jobs.
func (r *rig) judgeFor(d time.Duration) {
	for end := r.now.Add(d); r.now < end; r.now = r.now.Add(5 * time.Minute) {
		for more := true; more; more = r.walk.after != 0 {
			if judged := r.Unstartable(r.now); !judged.Empty() {
				r.apply(state.Command{JudgeUnstartable: &judged})
			}
		}
	}
}

// replaceLeader has a controller lead that knows only the stored state, and hears the same nodes.
func (r *rig) replaceLeader() {
	restarted, err := state.Decode(r.state.Encode())
	if err != nil {
		r.Fatal(err)
	}
	last := r.Admitter
	r.Admitter = New(restarted)
	for node := range restarted.Nodes(0) {
		r.SetAlive(node.ID, last.Alive(node.ID))
	}
}

func (r *rig) wantState(id site.JobID, want state.JobState) {
	r.Helper()
	if job := r.state.Job(id); job.State != want {
		r.Fatalf("job %d is %v with %q, and not %v", id, job.State, job.Reason, want)
	}
}

func TestAJobThatCannotStartIsRefusedWithTheCauseAndTheWayOut(t *testing.T) {
	for name, c := range map[string]struct {
		size  int
		cause func(*rig)
		says  []string
	}{
		"a dead node's peak":        {8, func(r *rig) { r.SetAlive(1, false) }, []string{"silent nodes such as n0", "`splay nodes down`"}},
		"a feeder that cannot lend": {8, func(r *rig) { r.SetUnlending([]site.FeederID{0}) }, []string{"feeder that rests", "lower the least level"}},
		"a dead node that it needs": {32, func(r *rig) { r.setCap(64_000); r.SetAlive(1, false) }, []string{"have 24 in service", "`splay nodes`"}},
		"a drained node that it needs": {32, func(r *rig) {
			r.setCap(64_000)
			r.apply(state.Command{Drain: &state.Drain{Node: 1}})
		}, []string{"have 24 in service", "`splay nodes`"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 4, 8, 1)
			r.setCap(4*4800 + 16*400)
			c.cause(r)
			id := r.submit("ada", 0, c.size, 0)
			r.run(time.Minute, nil)
			r.judgeFor(Patience)
			r.wantState(id, state.Queued)
			r.judgeFor(time.Hour)
			r.wantState(id, state.Failed)
			for _, words := range append(c.says, "could not start for 3 days", "submit it again") {
				if reason := r.state.Job(id).Reason; !strings.Contains(reason, words) {
					t.Errorf("the reason %q lacks %q", reason, words)
				}
			}
		})
	}
}

func TestAWidePartitionThrowsNoQueueAway(t *testing.T) {
	r := newRig(t, 6, 8, 1)
	id := r.submit("ada", 0, 48, 0)
	for node := range site.NodeID(3) {
		r.SetAlive(node+1, false)
	}
	r.judgeFor(10 * day)
	for node := range site.NodeID(3) { // They return one by one.
		r.SetAlive(node+1, true)
		r.judgeFor(time.Duration(node%2) * 5 * time.Minute)
	}
	r.await(id, time.Second, nil)
	if since := r.state.Job(id).Unstartable; since != 0 {
		t.Error("the job would count its old wait if it were queued again")
	}
}

func TestEvenAnOutageEndsInARefusal(t *testing.T) {
	r := newRig(t, 6, 8, 1)
	id := r.submit("ada", 0, 8, 0)
	for node := range site.NodeID(6) {
		r.SetAlive(node+1, false)
	}
	r.judgeFor(PatienceInAnOutage + time.Hour)
	r.wantState(id, state.Failed)
}

func TestAJobThatWaitsByChoiceOrForItsTurnIsNotRefused(t *testing.T) {
	r := newRig(t, 4, 8, 1)
	endless := r.submit("ada", 0, 24, 0)
	r.await(endless, time.Second, nil)
	behind := r.submit("ada", 0, 24, 0)
	held := r.submit("ada", 0, 32, 0)
	r.apply(state.Command{By: "ada", Hold: &state.Hold{First: held, Last: held}})
	later := r.add(state.Spec{Accelerators: 32, Delay: 20 * day}, 0)
	r.SetAlive(r.nodeOf(endless), false)
	r.judgeFor(PatienceInAnOutage + day)
	for _, id := range []site.JobID{behind, held, later} {
		r.wantState(id, state.Queued)
	}
}

func TestAJobThatItsUserHoldsAfterItsEpilogsFailedIsKept(t *testing.T) {
	r := scriptedRig(t, 8, state.Scripts{Epilog: time.Minute})
	id := r.submit("u", 0, 2, 0)
	r.run(4*time.Hour, func() { r.failEpilog(id) })
	if r.state.Job(id).Held != state.HeldByUser {
		t.Fatal("its epilogs did not have it held")
	}
	r.apply(state.Command{By: "u", Hold: &state.Hold{First: id, Last: id, ByHand: true}})
	r.judgeFor(Patience + time.Hour)
	r.wantState(id, state.Queued)
}

// The site clock was a month behind, and is put right. One job needs a dead node, and the other no longer fits its user's quota.
func TestAStepOfTheClockUsesUpNoJobsPatience(t *testing.T) {
	const step = 30 * day
	r := newRig(t, 4, 8, 1)
	r.SetAlive(1, false)
	unstartable, misfit := r.submit("ada", 0, 32, 0), r.submit("bob", 0, 8, 0)
	r.setQuota("bob", 4)
	judge := func(d time.Duration) {
		r.judgeFor(d)
		r.apply(state.Command{Misfits: r.Misfits(r.now, 10)})
	}
	judge(time.Hour)

	r.now = r.now.Add(step)
	r.apply(state.Command{ClockStep: &state.ClockStep{Number: 1, Least: step, Most: step, DatesStand: true}})
	r.replaceLeader()
	judge(time.Hour)
	r.wantState(unstartable, state.Queued)
	r.wantState(misfit, state.Queued)
	judge(Patience)
	r.wantState(unstartable, state.Failed)
	r.wantState(misfit, state.Failed)
}

// Nodes die and return, and leaders change. Nothing is started, so each job is judged by the nodes alone.
func TestSearchForAJobThatIsRefusedEarlyOrNever(t *testing.T) {
	const nodes, slack = 6, time.Hour
	refused := 0
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 1150))
		r := newRig(t, nodes, 8, 1)
		r.setCap(nodes * 16_000)
		unstartable := map[site.JobID]time.Duration{}
		for range 40 {
			unstartable[r.submit("ada", 0, 8*(1+random.IntN(nodes)), 0)] = 0
			r.SetAlive(site.NodeID(1+random.IntN(nodes)), random.IntN(3) > 0)
			if random.IntN(2) == 0 {
				r.replaceLeader()
			}
			span := time.Duration(1+random.IntN(24)) * time.Hour
			r.judgeFor(span)
			patience := Patience
			if nodes-r.AliveNodes() > nodes/3 {
				patience = PatienceInAnOutage
			}
			for id := range unstartable {
				job := r.state.Job(id)
				if job.Accelerators > 8*r.AliveNodes() {
					unstartable[id] += span
				} else {
					unstartable[id] = 0
				}
				failed := job.State == state.Failed
				if failed && unstartable[id] < patience || !failed && unstartable[id] >= patience+slack {
					t.Fatalf("seed %d: job %d is %v after %v in which it could not start", seed, id, job.State, unstartable[id])
				}
				if failed {
					refused++
					delete(unstartable, id)
				}
			}
		}
	}
	if refused < 20 {
		t.Errorf("only %d jobs were refused", refused)
	}
}

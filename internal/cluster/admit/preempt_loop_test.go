package admit

import (
	"fmt"
	"testing"
	"time"

	"splay/internal/cluster/state"
)

// A project's large job preempts its small one, which is within the guarantee. A stranger's job outranks both, and may stop neither.
func TestAStrangerTakesNoRoomThatAProjectMadeAmongItsOwnJobs(t *testing.T) {
	for _, strangerFirst := range []bool{false, true} {
		r := newRig(t, 2, 8, 1)
		r.guarantee("llm", 8, unlimited, 1)
		stranger := func() { r.addFor("", 1, state.Spec{User: "bob", Accelerators: 16, Preemptible: true}) }
		r.await(r.addFor("llm", 1, state.Spec{Accelerators: 8, Priority: -2, Preemptible: true}), time.Second, nil)
		if strangerFirst {
			stranger()
			r.run(time.Minute, nil)
		}
		large := r.addFor("llm", 1, state.Spec{Accelerators: 16, Priority: -1, Preemptible: true})
		r.run(5*time.Second, nil)
		if !strangerFirst {
			stranger()
		}
		r.run(40*time.Minute, nil)
		if r.preemptions() != 1 || r.state.Job(large).State != state.Running {
			t.Errorf("with the stranger first: %t, there were %d preemptions, and the large job is %v", strangerFirst, r.preemptions(), r.state.Job(large).State)
		}
	}
}

// The cap could power every node, but for the silent one's peak.
func TestAnUrgentJobKeepsItsVictimsWattsBesideASilentNode(t *testing.T) {
	r := newRig(t, 5, 8, 1)
	r.setCap(41_500)
	for i := range 24 {
		r.addFor("", 1, state.Spec{User: "ada", Accelerators: 1 << (i % 4), Preemptible: true, Grace: time.Duration(1+i*3%7) * time.Second})
	}
	r.run(10*time.Second, nil)
	r.SetAlive(5, false)
	r.run(10*time.Second, nil)
	r.await(r.addFor("", 1, state.Spec{User: "oncall", Accelerators: 24, Priority: 5}), 10*time.Second, nil)
	for job := range r.state.Jobs(state.Queued, state.Running) {
		if job.Preemptions > 1 {
			t.Errorf("job %d was preempted %d times", job.ID, job.Preemptions)
		}
	}
}

// These seeds of [TestTheQueueSettles] once preempted without end, or in vain.
func TestTheQueueSettlesWhereItOnceLooped(t *testing.T) {
	for _, seed := range []uint64{138, 912, 1142, 1584, 1860, 1920, 1998, 2187, 2191, 3609, 4276, 4674, 4914, 5515} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { settle(t, seed) })
	}
}

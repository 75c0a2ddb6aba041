package admit

import (
	"runtime"
	"strings"
	"testing"
	"time"

	"splay/internal/cluster/state"
	"splay/internal/power/wire"
	"splay/test/openbug"
)

func TestASpareCountsAsItsWholeNodeTowardTheQuota(t *testing.T) {
	for quota, want := range map[int]int{8: 0, 12: 1, 20: 2} {
		r := newRig(t, 5, 8, 1)
		r.apply(state.Command{SetQuota: &state.SetQuota{User: "owner", Quota: state.Quota{Accelerators: new(quota)}}})
		for range 4 {
			r.await(r.add(state.Spec{User: "owner", Accelerators: 1, Spares: 1}, 0), time.Second, nil)
		}
		r.run(2*lookAnyway, nil)
		spares := 0
		for job := range r.state.Jobs(state.Running) {
			spares += len(job.SpareNodes)
		}
		if spares != want {
			t.Errorf("under a quota of %d, four jobs of one accelerator keep %d nodes of 8, want %d", quota, spares, want)
		}
	}
}

func TestAJobThatWaitsBesideHeldNodesIsToldWhoseTheyAre(t *testing.T) {
	const held = "the room that job 1 keeps for its restart"
	r, gang := crowded(t, 3, state.Spec{Accelerators: 24})
	r.killNode(gang, 1)
	r.run(time.Minute, nil)
	if why := r.why(gang + 1); !strings.Contains(why, held) {
		t.Errorf("beside two idle nodes, its reason is %q", why)
	}
	r.run(holdFor, nil)
	if why := r.why(gang + 3); strings.Contains(why, held) {
		t.Errorf("after the hold, a reason is %q", why)
	}
}

func TestAJobThatHasLostAllItsNodesClaimsToKeepNone(t *testing.T) {
	r, gang := crowded(t, 4, state.Spec{Accelerators: 16})
	r.killNode(gang, 0)
	r.killNode(gang, 1)
	r.run(time.Minute, nil)
	if why := r.why(gang); !strings.Contains(why, "it goes before the queue for up to") {
		t.Errorf("its reason is %q", why)
	}
}

func TestAGangThatAvoidsASuspectNodeNamesItAndItsWait(t *testing.T) {
	r, gang := crowded(t, 4, state.Spec{Accelerators: 24, Retries: 5})
	suspect := r.state.Node(r.state.Job(gang).Placement[0].Node).Name
	r.strike(gang, 0, wire.TaskFailed)
	r.awaitRestart(gang, promptly)
	r.run(2*time.Minute, nil)
	r.strike(gang, 0, wire.TaskFailed)
	r.run(promptly, nil)
	if why := r.why(gang); !strings.Contains(why, "node "+suspect+" has failed twice in a row; the job goes back to it in") {
		t.Errorf("its reason is %q", why)
	}
}

func TestAGangRestartsUnderACapThatWasCutWhileItRan(t *testing.T) {
	r, gang := crowded(t, 4, state.Spec{Accelerators: 16, Retries: 1})
	r.setCap(32*600 + 24*400) // for three nodes of the four at the least level
	r.run(time.Minute, nil)
	r.strike(gang, 0, wire.TaskFailed)
	r.run(5*time.Minute, nil)
	waits := r.state.Job(gang).State == state.Queued && strings.HasPrefix(r.why(gang), "power:")
	openbug.Expect(t, "a restart under an overcommitted cap waits for other jobs to end", waits, "after five minutes: %s", r.why(gang))
}

// Bytes stand for time here, since they do not depend on how busy the machine is.
func TestARoundCostsNoMoreWhileAWiderGangWaitsToRestart(t *testing.T) {
	bytesOfARound := func(nodes int) uint64 {
		r := newRig(t, nodes, 4, 16)
		gang := r.add(state.Spec{Accelerators: 4 * nodes, Shape: state.Even}, 0)
		r.await(gang, time.Second, nil)
		r.killNode(gang, 1)
		r.end(state.Start{Job: gang, Attempt: 1})
		r.run(time.Second, nil)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		r.Wake()
		r.Plan(r.now, r.ramp)
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	narrow, wide := bytesOfARound(128), bytesOfARound(4096)
	openbug.Expect(t, "each round works a hold out afresh", wide > 8*narrow, "a round allocates %d bytes for 128 nodes, and %d for 4,096", narrow, wide)
}

package hang

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/wire"
)

// exit has a rank of job 1 end with success.
func (r *rig) exit(rank uint32) {
	r.apply(state.Command{Ends: []state.End{{Node: site.NodeID(rank + 1), Status: wire.TaskStatus{Job: 1, Attempt: 1, State: wire.TaskDone}}}})
}

// evaluating has rank 0 of job 1 work while its others rest, as they have for some time already. One rank says nothing.
func evaluating(already time.Duration, mute uint32) says {
	return func(job site.JobID, rank uint32, into time.Duration) (wire.Lull, bool) {
		if job == 1 && rank > 0 {
			return rests(already + into), rank != mute
		}
		return wire.Lull{}, job > 1 || rank != mute
	}
}

// The news of its end comes before its last meter.
func TestTheWordOfARankThatHasEndedDoesNotStandForOneThatWorks(t *testing.T) {
	r := newRig(t, 3, span)
	r.run(2*span, evaluating(0, ranks))
	r.exit(2)
	r.want(r.run(2*span, evaluating(2*span, 2)), 0)
}

func TestRanksThatWaitedForOneHaveTheirSpanFromItsEnd(t *testing.T) {
	r := newRig(t, 3, span)
	r.run(2*span, evaluating(0, ranks))
	r.exit(0)
	r.want(r.run(time.Hour, evaluating(2*span, 0)), span+time.Second)
}

func TestARankThatEndsInAHangDoesNotPutItsEndOff(t *testing.T) {
	const before = 20 * time.Second
	r := newRig(t, 3, span)
	r.run(before, only(1))
	r.exit(2)
	r.want(r.run(time.Hour, func(job site.JobID, rank uint32, into time.Duration) (wire.Lull, bool) {
		if job == 1 && rank == 2 {
			return wire.Lull{Hidden: true, BeforeEnd: before + into}, into <= 2*time.Second
		}
		return only(1)(job, rank, before+into)
	}), span-before)
}

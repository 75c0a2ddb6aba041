package admission

import (
	"cmp"
	"context"
	"math"
	"slices"

	"k8s.io/apimachinery/pkg/types"

	pb "splay/api/splayv1"
	"splay/internal/cluster/state"
	"splay/internal/daemon/hold"
	"splay/kubernetes/internal/gang"
)

// judgements says how the workloads that are not admitted stand.
type judgements map[types.UID]*pb.Judgement

// smallest stands for the smallest workload that waits for quota.
const smallest types.UID = "smallest"

// asking is one request as it is put together.
type asking struct {
	*pb.ReserveRequest
	budget hold.Budget
	// askers has the workload of each claim, or "" for one that has been passed.
	askers []types.UID
	judged judgements
}

func (a *asking) add(asker types.UID, claim *pb.Claim) {
	if a.budget.Take(claim) {
		a.Claims, a.askers = append(a.Claims, claim), append(a.askers, asker)
	} else {
		a.judged[asker] = &pb.Judgement{Verdict: pb.Verdict_VERDICT_TURN}
	}
}

// probe asks whether a size is too large.
func (a *asking) probe(asker types.UID, gpus int) {
	a.add(asker, &pb.Claim{Gang: gang.Scheduler + string(asker), Gpus: uint32(max(gpus, 1)), Probe: true})
}

// sheddable returns the gangs that may be evicted for a cut, the last in the line first.
func sheddable(admitted []entry) (gangs []string) {
	for _, w := range slices.Backward(admitted) {
		for _, p := range w.parts {
			if w.sheddable() {
				gangs = append(gangs, p.gang)
			}
		}
	}
	return gangs
}

// reserve makes one call. Each gang's reservation is for all its admitted workloads, and for the first that waits.
func (c *Controller) reserve(ctx context.Context, all *sorted) (judgements, error) {
	a := asking{ReserveRequest: &pb.ReserveRequest{Scheduler: gang.Scheduler}, judged: judgements{}}
	sizes, claimed := map[string]int{}, map[string]bool{}
	for _, w := range all.admitted {
		for _, p := range w.parts {
			sizes[p.gang] += p.gpus
		}
	}
	if all.smallest != math.MaxInt {
		a.probe(smallest, all.smallest)
	}
	var turns []entry
	for _, w := range all.waiting {
		switch {
		case w.gpus == 0 || w.awaitsOthers(w.check):
		case slices.ContainsFunc(w.parts, func(p *part) bool { return claimed[p.gang] }):
			a.judged[w.UID] = &pb.Judgement{Verdict: pb.Verdict_VERDICT_TURN}
		default:
			turns = append(turns, w)
			for _, p := range w.parts {
				claimed[p.gang] = true
			}
		}
	}
	// A reservation shrinks as pods finish, and is made again if it has lapsed. It does not grow: a pod that a
	// namespace's new default has made larger is admitted on its node, if it fits, as any adopted work is.
	for _, w := range all.admitted {
		for _, p := range w.parts {
			held := int(c.answer.GetReservations()[p.gang].GetGpus())
			if c.answer != nil && !claimed[p.gang] && (held == 0 || held > sizes[p.gang]) {
				a.add("", &pb.Claim{Gang: p.gang, Gpus: uint32(sizes[p.gang]), Started: true})
			}
			claimed[p.gang] = true
		}
	}
	for _, w := range turns {
		for _, p := range w.parts {
			priority := min(max(c.Priorities[w.spec(p.sets[0]).Template.Spec.PriorityClassName], -state.MaxPriority), state.MaxPriority)
			a.add(w.UID, &pb.Claim{
				Gang: p.gang, Priority: int32(priority), Gpus: uint32(sizes[p.gang] + p.gpus), GpusPerNode: uint32(p.perPod),
				Pools: c.pools.suit(w.workload, p, c.Resource),
			})
		}
	}
	for _, w := range all.waiting {
		if w.gpus > 0 && w.awaitsOthers(w.check) {
			a.probe(w.UID, w.gpus)
		}
	}
	for _, w := range all.aside {
		a.probe(w.UID, cmp.Or(c.sizes[w.UID], w.leastSize(c.Resource)))
	}
	for name := range c.answer.GetReservations() {
		if !claimed[name] {
			a.Ended = append(a.Ended, name)
		}
	}
	if c.answer.GetShort() {
		a.Sheddable = sheddable(all.admitted)
	}

	answer, err := hold.Reserve(ctx, c.Splay, a.ReserveRequest)
	if err != nil {
		return nil, err
	}
	c.answer = answer
	for i, judgement := range answer.GetJudgements() {
		// A workload stands as the first of its parts that is not held.
		if known := a.judged[a.askers[i]]; known == nil || known.GetVerdict() == pb.Verdict_VERDICT_HELD {
			a.judged[a.askers[i]] = judgement
		}
	}
	return a.judged, nil
}

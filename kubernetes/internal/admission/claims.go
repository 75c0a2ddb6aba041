package admission

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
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
	// askers has the workload of each claim, or the gang for one that has been passed.
	askers []types.UID
	judged judgements
}

// add reports whether the request had room for a claim.
func (a *asking) add(asker types.UID, claim *pb.Claim) bool {
	if !a.budget.Take(claim) {
		a.judged[asker] = &pb.Judgement{Verdict: pb.Verdict_VERDICT_TURN}
		return false
	}
	a.Claims, a.askers = append(a.Claims, claim), append(a.askers, asker)
	return true
}

// size is a number of accelerators as a claim has it.
func size(gpus int) uint32 { return uint32(min(gpus, vast)) }

// probe asks whether a size is too large, wherever it went.
func (a *asking) probe(asker types.UID, gpus int) {
	a.add(asker, &pb.Claim{Gang: gang.Scheduler + string(asker), Gpus: size(max(gpus, 1)), Probe: true})
}

// mayFit reports whether the answer to such a probe leaves any hope. A feeder or a named limit may turn out not to be in the way.
func mayFit(probed *pb.Judgement) bool {
	return probed.GetVerdict() == pb.Verdict_VERDICT_POSSIBLE || probed.GetVerdict() == pb.Verdict_VERDICT_TOO_LARGE && !hold.BySite(probed)
}

// claim returns that of a part of a workload, whose gang has been let start on so many accelerators already.
func (c *Controller) claim(w entry, p *part, started int) *pb.Claim {
	priority := min(max(c.Priorities[w.spec(p.sets[0]).Template.Spec.PriorityClassName], -state.MaxPriority), state.MaxPriority)
	claim := &pb.Claim{Gang: p.gang, Priority: int32(priority), TimeLimitS: uint32(max(w.Spec.Seconds, 0))}
	if w.state().State != ready { // or its pods may have begun
		claim.StartingGpus = size(p.gpus)
	}
	reach := c.pools.reach(w.workload, p, c.Resource)
	if len(reach.placed) > 0 && started == 0 {
		claim.NodeGpus = reach.placed
		return claim
	}
	claim.Gpus, claim.GpusPerNode, claim.Even = size(started+p.gpus), size(p.perPod), !p.uneven()
	claim.Pools, claim.Racks, claim.AllowedNodes = reach.pools, reach.racks, reach.allowed
	claim.Divisible = c.divisible(w)
	if claim.GetDivisible() && p.uneven() && p.perPod <= site.MaxAccelerators {
		claim.MembersByGpus = map[uint32]uint32{}
		for each, count := range p.pods {
			claim.MembersByGpus[size(each)] = size(count)
		}
	}
	return claim
}

// divisible reports whether each pod of a workload can be sent to nodes of this controller's choice.
// Pods that own their workload were made before it, and must have the gate already.
func (c *Controller) divisible(w entry) bool {
	ungated := func(owner metav1.OwnerReference) bool { return owner.Kind == "Pod" && !c.atGate[owner.UID] }
	return c.Gate.Works() && !w.hasTopology() && !slices.ContainsFunc(w.OwnerReferences, ungated)
}

// probeParts asks whether a workload is too large, or must wait for a curtailment, given the sizes of the admitted gangs.
// What its own gang has counts too, as it would in its claim.
func (c *Controller) probeParts(a *asking, all *sorted, w entry, sizes map[string]int) {
	if len(w.parts) == 0 {
		a.probe(w.UID, 0)
	}
	for i, p := range w.parts {
		claim := c.claim(w, p, sizes[p.gang])
		if sizes[p.gang] > 0 { // the members that run are not known
			claim.MembersByGpus = nil
		}
		claim.Gang, claim.Probe = fmt.Sprint(gang.Scheduler, w.UID, ".", i), true
		claim.Sheddable = w.sheddable() && !all.kept[p.gang]
		a.add(w.UID, claim)
	}
}

// sheddable returns the gangs that may be evicted for a cut, the last in the line first.
func (all *sorted) sheddable() (gangs []string) {
	listed := maps.Clone(all.kept)
	for _, w := range slices.Backward(all.admitted) {
		for _, p := range w.parts {
			if !listed[p.gang] {
				listed[p.gang] = true
				gangs = append(gangs, p.gang)
			}
		}
	}
	return gangs
}

// end lists the gangs that are not claimed, and that have a reservation or may still be stopping.
func (c *Controller) end(a *asking, all *sorted, claimed map[string]bool) {
	listed := maps.Clone(claimed)
	for _, name := range slices.Concat(slices.Collect(maps.Keys(c.answer.GetReservations())), c.answer.GetStopping(), all.evicted) {
		switch {
		case listed[name]:
		case all.kept[name]: // a workload that never asked runs on under that name
			a.Released = append(a.Released, name)
		default:
			a.Ended = append(a.Ended, name)
		}
		listed[name] = true
	}
}

// claimAdmitted claims the admitted gangs that are not claimed yet, given their sizes. A reservation shrinks as pods finish, and is
// made again if it has lapsed. It grows only for a pod at the gate. Another that a namespace's new default has made larger is
// admitted on its node, if it fits, as any adopted work is.
func (c *Controller) claimAdmitted(a *asking, all *sorted, sizes map[string]int, claimed map[string]bool) {
	for _, w := range all.admitted {
		for _, p := range w.parts {
			held := int(c.answer.GetReservations()[p.gang].GetGpus())
			if pods := c.placing[p.gang]; !claimed[p.gang] && (held == 0 || held > sizes[p.gang] || pods != nil) {
				claim := &pb.Claim{Gang: p.gang, Gpus: size(sizes[p.gang]), Started: true}
				if pods != nil {
					pods.ask(claim)
				}
				a.add(types.UID(p.gang), claim)
			}
			claimed[p.gang] = true
		}
	}
}

// call makes one call, and keeps the answer.
func (c *Controller) call(ctx context.Context, now time.Time, request *pb.ReserveRequest) error {
	c.answered = time.Time{}
	answer, err := hold.Reserve(ctx, c.Splay, request)
	if err == nil {
		c.answer, c.answered = answer, now
	}
	return err
}

// reserve makes the claims. Each gang's reservation is for all its admitted workloads, and for the first that waits.
//
// After a silence it first asks which reservations are left. The admitted workloads' must be made again ahead of any other claim.
func (c *Controller) reserve(ctx context.Context, now time.Time, all *sorted) (judgements, error) {
	if len(all.admitted) > 0 && now.Sub(c.answered) >= hold.AnswerLasts {
		stopping := c.answer.GetStopping() // which a new leader has yet to be told
		if err := c.call(ctx, now, &pb.ReserveRequest{Scheduler: gang.Scheduler, Sheddable: all.sheddable()}); err != nil {
			return nil, err
		}
		c.answer.Stopping = append(c.answer.Stopping, stopping...)
	}
	a := asking{ReserveRequest: &pb.ReserveRequest{Scheduler: gang.Scheduler, Sheddable: all.sheddable(), UsableGpus: c.pools.usable}, judged: judgements{}}
	sizes, claimed := all.sizes(), map[string]bool{}
	for name, o := range c.overlaps {
		if sizes[name] > 0 {
			sizes[name] += min(max(o.all-sizes[name], 0), o.leaving)
		}
	}
	if all.smallest != math.MaxInt {
		a.probe(smallest, all.smallest)
	}
	// A gang has one claim. Its reservation is made again, and its pods are placed, before another of its workloads is passed.
	busy := func(w entry, p *part) bool {
		lapsed := c.answer.GetReservations()[p.gang] == nil
		return (lapsed || c.placing[p.gang] != nil) && sizes[p.gang] > 0 && w.state().State != ready
	}
	var turns []entry
	for _, w := range all.waiting {
		switch {
		case w.gpus == 0 || w.awaitsOthers(w.check):
		case slices.ContainsFunc(w.parts, func(p *part) bool { return claimed[p.gang] || busy(w, p) }):
			a.judged[w.UID] = &pb.Judgement{Verdict: pb.Verdict_VERDICT_TURN}
		default:
			turns = append(turns, w)
			for _, p := range w.parts {
				claimed[p.gang] = true
			}
		}
	}
	c.claimAdmitted(&a, all, sizes, claimed)
	for _, w := range turns {
		for _, p := range w.parts {
			claim := c.claim(w, p, sizes[p.gang])
			claim.Sheddable = w.sheddable() && !all.kept[p.gang]
			if !a.add(w.UID, claim) && sizes[p.gang] == 0 { // so that its earlier start is ended
				delete(claimed, p.gang)
			}
		}
	}
	for _, w := range all.waiting {
		if w.gpus > 0 && w.awaitsOthers(w.check) {
			c.probeParts(&a, all, w, sizes)
		}
	}
	for _, w := range all.aside {
		c.probeParts(&a, all, w, sizes)
	}
	c.end(&a, all, claimed)

	if err := c.call(ctx, now, a.ReserveRequest); err != nil {
		return nil, err
	}
	for i, judgement := range c.answer.GetJudgements() {
		// A workload stands as the first of its parts that has something in its way.
		if known := a.judged[a.askers[i]]; known == nil || known.GetVerdict() == pb.Verdict_VERDICT_HELD || known.GetVerdict() == pb.Verdict_VERDICT_POSSIBLE {
			a.judged[a.askers[i]] = judgement
		}
	}
	return a.judged, nil
}

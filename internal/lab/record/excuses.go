package record

import (
	"fmt"
	"iter"
	"math"
	"time"

	"splay/internal/lab/scenario"
)

// recovery is how long after its cause an allowance lasts.
const recovery = 30 * time.Second

// An excuse names a change of the draw that does not count against the swing's bound.
type excuse int

const (
	endedJobs excuse = iota
	changedCap
	faultyNodes
	lostLeases
	thrownIntoStep
	lostSource
	excuses
)

var excuseNames = [excuses]string{
	endedJobs:      "jobs that ended and left none that swings",
	changedCap:     "a change of the cap",
	faultyNodes:    "faults of nodes",
	lostLeases:     "lost leases",
	lostSource:     "the loss of a source",
	thrownIntoStep: "jobs that were thrown into step",
}

// An allowance is the most by which an event can move the draw. It is +Inf while no node has a lease.
type allowance struct {
	stretch
	watts float64
	why   excuse
	// lowCap is the lower of the two caps of a change, whose higher one is that plus watts.
	lowCap float64
	// of names the nodes or the jobs that an event hits. They count once, however often they are hit.
	of string
}

func (r *Run) allowances(loads []load) []allowance {
	list := r.rampAllowances()
	add := func(when stretch, watts float64, why excuse, of string) {
		list = append(list, allowance{stretch: stretch{when.from, when.to + recovery}, watts: watts, why: why, of: of})
	}
	for _, order := range r.capOrders() {
		need := r.mostNeeded(loads, stretch{order.at, order.at + recovery})
		// A cut also takes the ballast that is over it.
		for _, row := range r.Power[r.rowAt(max(order.at-time.Second, 0)):r.rowAt(order.at)] {
			if order.to < order.from && row.BallastW > 0 {
				need = max(need, row.DrawW)
			}
		}
		low, high := min(order.from, order.to, need), min(max(order.from, order.to), need)
		if high > low && order.to < order.from {
			list = append(list, allowance{stretch: stretch{order.at, order.at + recovery}, watts: high - low, why: changedCap, lowCap: low})
		}
	}
	sc := r.Scenario
	kinds := sc.AllKinds()
	for i := range sc.Events {
		switch e := &sc.Events[i]; {
		case e.Do == scenario.Lock:
			add(stretchOf(e), r.groupSwing(e.Group, kinds), thrownIntoStep, e.Group)
		case e.Do == scenario.LoseSource:
			add(stretch{scenario.Seconds(e.AtS), scenario.Seconds(e.AtS)}, sc.Site.Sources.HardW, lostSource, fmt.Sprint(i))
		case e.Target.HitsNodes():
			span, nodes := 0.0, sc.TargetNodes(i)
			for _, node := range nodes {
				span += r.nodePeak(&kinds[sc.KindOf(node)])
			}
			add(stretchOf(e), span, faultyNodes, fmt.Sprint(nodes))
		}
	}
	largest := 0.0
	for i := range kinds {
		largest = max(largest, r.nodePeak(&kinds[i]))
	}
	for i, e := range sc.Events {
		if e.Do == scenario.LoseNode {
			at := scenario.Seconds(e.AtS)
			add(stretch{at, at}, largest, faultyNodes, fmt.Sprint("event ", i))
		}
	}
	for _, fault := range r.pathFaults() {
		for when, nodes := range r.lapsesIn(stretch{fault.from, fault.to + relapse}) {
			if nodes >= sc.Site.Nodes {
				add(when, math.Inf(1), lostLeases, "")
			} else {
				add(when, float64(nodes)*largest, lostLeases, "")
			}
		}
	}
	return list
}

func (r *Run) nodePeak(kind *scenario.Kind) float64 {
	return kind.NodeBaseW + float64(r.Scenario.Site.AcceleratorsPerNode)*kind.Accelerator.PeakW
}

// mostNeeded returns the cap above which no job that runs in a stretch can be held down.
func (r *Run) mostNeeded(loads []load, when stretch) float64 {
	most := 0.0
	for _, l := range loads[r.rowAt(when.from) : r.rowAt(when.to)+1] {
		most = max(most, l.held)
	}
	return float64(r.Scenario.Floors()) + most
}

// groupSwing returns the sum of the swings of a group's jobs, or of all if none is named.
func (r *Run) groupSwing(name string, kinds []scenario.Kind) (sum float64) {
	for i := range r.Jobs {
		if job := &r.Jobs[i]; name == "" || job.Group.Name == name {
			sum += r.sizeOf(job, kinds).swing
		}
	}
	return sum
}

// pathFaults returns the times in which the network, or several controllers at once, may cost nodes their leases.
func (r *Run) pathFaults() (faults []stretch) {
	if r.unsound(r.Scenario.Network) {
		faults = append(faults, stretch{0, r.Scenario.Duration()})
	}
	var single []stretch // faults of one controller
	for e, when := range r.events {
		switch controllers := e.Target.ControllerCount(); {
		case e.Do == scenario.SetNetwork:
			if network, _ := r.Scenario.Conditions(when.from); r.unsound(network) {
				faults = append(faults, when)
			}
		case (e.Do == scenario.Wipe || e.Do == scenario.Rollback) && r.downsMajority(e):
			faults = append(faults, stretch{when.from, r.Scenario.Duration()})
		case controllers > 1 || r.downsMajority(e):
			faults = append(faults, when)
		case controllers == 1:
			if network, _ := r.Scenario.Conditions(when.from); network.Loss > soundLoss {
				faults = append(faults, when)
			}
			for _, other := range single {
				if both := (stretch{max(when.from, other.from), min(when.to, other.to)}); both.from <= both.to+relapse {
					faults = append(faults, both)
				}
			}
			single = append(single, when)
		}
	}
	return faults
}

// unsound reports whether a network can cost a lease by itself. One is lost only if at least three
// renewals in a row are, and that must have a chance of one in a hundred over the whole run.
func (r *Run) unsound(n scenario.Network) bool {
	renewals, lost := float64(r.Scenario.Site.Nodes*len(r.Power)), 2*n.Loss
	return n.DelayMS+n.JitterMS > soundDelayMS || n.Loss > soundLoss && renewals*lost*lost*lost > 0.01
}

// lapsesIn yields each part of a stretch in which some nodes had no lease, and the most that had none at once.
func (r *Run) lapsesIn(within stretch) iter.Seq2[stretch, int] {
	return func(yield func(stretch, int) bool) {
		for i, end := r.rowAt(within.from), r.rowAt(within.to); i < end; i++ {
			from, most := i, 0
			for ; i < end && r.Power[i].LapsedNodes > 0; i++ {
				most = max(most, r.Power[i].LapsedNodes)
			}
			if most > 0 && !yield(stretch{startOf(from), startOf(i)}, most) {
				return
			}
		}
	}
}

package controller

import (
	"cmp"
	"fmt"
	"math"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/curtail"
	"splay/internal/power/level"
	"splay/internal/power/telemetry"
	"splay/internal/power/wire"
)

// This file gives the reason of a running job whose nodes are all heard.

// mostlyBinds is the part of the time from which a pool is named as what slows a job.
const mostlyBinds = 0.5

// whyRunning says that some of the job's tasks have ended, and why the rest are not at full speed.
func (l *leader) whyRunning(job *state.Job, report *wire.Report) string {
	slow := cmp.Or(l.whyHung(job, report), l.whyImposed(job, report), l.whySlow(job, report))
	if job.Tasks == len(job.Placement) {
		return slow
	}
	for rank, piece := range job.Placement {
		if node := l.state.Node(piece.Node); node != nil && node.Holds(job.ID, job.AttemptNumber) {
			continue
		}
		ended := fmt.Sprintf("rank %d has ended, and the job waits for %d of its %d tasks to end", rank, job.Tasks, len(job.Placement))
		if rank == 0 || slow == "" { // only rank 0 reports, so nothing is known of the others' speed without it
			return ended
		}
		return ended + "; " + slow
	}
	return slow
}

// speedKnown reports whether the speed that a job's first node estimates can stand for the job's.
// It cannot while the job rests for longer than usual, or while any of its tasks has ended or is on a silent node.
func (l *leader) speedKnown(job *state.Job, report *wire.Report) bool {
	if report.Rhythm.High == 0 || l.pulses[job.ID].overdue() || report.Speed < 1 && wellUnderLimit(report) {
		return false
	}
	for _, piece := range job.Placement {
		node := l.state.Node(piece.Node)
		if node == nil || !node.Holds(job.ID, job.AttemptNumber) || !l.admitter.Alive(node.ID) && !l.Listening(l.now) {
			return false
		}
	}
	return true
}

// whySlow says that the job has stalled, or names the limit of the wiring or the cap of the feeder that holds it
// back most. Otherwise it gives the limit on its first node, and what has lowered the limits on the tightest feeder.
func (l *leader) whySlow(job *state.Job, report *wire.Report) string {
	pages := l.state.Book().Feeders
	var capped string
	var elsewhere bool // than the feeder of the first node, which reports
	var tightest Constraint
	lowest, lowestCapped, last := math.Inf(1), math.Inf(1), -1
	for _, piece := range job.Placement {
		node := l.state.Node(piece.Node)
		if node == nil || int(node.Feeder) == last {
			continue
		}
		level, page := l.site.LowestLevel(node.Feeder), &pages[node.Feeder]
		constraint := l.constraint(node.Feeder, l.site.Limiting(node.Feeder, page))
		if level < lowest && constraint.Bound != telemetry.Unbound {
			tightest, lowest = constraint, level
		}
		if level < lowestCapped && page.Cap > 0 {
			if held := l.site.SlowFeeder(report, &node.Hardware, node.Feeder, page); held != "" {
				capped, lowestCapped, elsewhere = withPurpose(held, constraint.purpose), level, last >= 0
			}
		}
		last = int(node.Feeder)
	}
	if elsewhere { // a node that keeps to a much slower one's pace draws as little as in a stall
		return capped
	}
	var slow string
	if !wellUnderLimit(report) {
		slow = telemetry.Slow(report, l.rampJob(job, job.Placement).Hardware, tightest)
	}
	return cmp.Or(l.whyStalled(job, report), l.whyFloored(job), l.whyLimited(job, report), capped, slow)
}

// wellUnderLimit reports whether a job with no rhythm has moved on to steady work that its limit does not hold back.
// Its node keeps the highest draw that it once had, and goes on estimating its speed from that.
func wellUnderLimit(r *wire.Report) bool {
	const reaching = 0.7 // of the limit; under this, its node counts no time as lost either
	steady := r.Trail == 0 || ^r.Trail == 0
	measured := r.Rhythm.High > 0 && r.Need > 0
	return !r.Rhythm.Known && steady && measured && float64(r.Draw) < reaching*float64(r.Limit)
}

func withPurpose(reason, purpose string) string {
	if purpose == "" {
		return reason
	}
	return reason + ", " + purpose
}

// whyFloored names an order on a limit of the wiring that leaves one of a job's nodes nothing above its floor.
// The limit's pools then have no watts to share out, so no telemetry says that they bind.
func (l *leader) whyFloored(job *state.Job) string {
	orders := l.ordersThatBind()
	if len(orders) == 0 || job.Accelerators == 0 || job.Protected { // a protected job may keep what the others leave undrawn
		return ""
	}
	for _, piece := range job.Placement {
		node := l.state.Node(piece.Node)
		if node == nil {
			continue
		}
		for _, pool := range l.state.PoolsOf(node) {
			order := orders[curtail.Scope{Limit: l.state.LimitName(state.PoolCap(pool))}]
			if order.floored {
				return fmt.Sprintf("held at the floor of %v an accelerator on node %s, %s", node.Hardware.Floor, node.Name, order.purpose())
			}
		}
	}
	return ""
}

// whyLimited names the limit of the wiring that allows a job's nodes the least, if that holds the job back.
func (l *leader) whyLimited(job *state.Job, report *wire.Report) string {
	w := l.watchedWiring()
	if len(w.bindings) == 0 {
		return ""
	}
	lowest, tightest := float32(math.Inf(1)), -1
	for _, piece := range job.Placement {
		node := l.state.Node(piece.Node)
		if node == nil {
			continue
		}
		for _, at := range l.state.PoolsOf(node) {
			pool := &w.tree.Pools[at]
			binding := w.bindings[pool.ID].fresh(l.now)
			// A job that draws well under the lid is not the one that it holds back.
			reaches := float32(report.Rhythm.High) >= 0.9*binding.Level*float32(node.Hardware.Peak)
			if job.Protected {
				reaches = level.SlowsProtected(binding.Level)
			}
			if binding.Part >= mostlyBinds && binding.Level < lowest && reaches {
				lowest, tightest = binding.Level, pool.Limit
			}
		}
	}
	if tightest < 0 {
		return ""
	}
	return fmt.Sprintf("slowed by %s; see `splay wiring`", l.describeLimit(tightest))
}

// describeLimit names a limit of the wiring that holds jobs back, and says why it does.
func (l *leader) describeLimit(limit int) string {
	tree, division := l.state.Tree(), l.state.Division()
	element := &tree.Elements[limit]
	if order, ordered := l.ordersThatBind()[curtail.Scope{Limit: element.Name}]; ordered {
		return element.Title() + ", " + order.purpose()
	}
	var watts site.Watts
	if limit < len(division.Shares) {
		watts = division.Shares[limit].Cap
	}
	full := fmt.Sprintf("%s, which is full at %v", element.Title(), watts)
	switch {
	case !tree.Redundant(limit):
		return full
	case len(division.Down) > 0:
		return fmt.Sprintf("%s while %.64q is down", full, division.Down[0])
	}
	return full + " with the room that it keeps for the loss of another source"
}

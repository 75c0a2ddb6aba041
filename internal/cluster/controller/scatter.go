package controller

import (
	"slices"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/scatter"
	"splay/internal/power/wire"
)

// maxWaitingReports bounds the jobs' reports that wait for a slow plan. Later ones are as if lost.
const maxWaitingReports = 1 << 19

// scatterer runs the planner of phase offsets beside the controller's loop, since a plan
// takes tens of milliseconds on a large site. What the planner is told waits for its next plan.
type scatterer struct {
	planner  *scatter.Planner // only work that is set aside may touch it
	waiting  []func(*scatter.Planner)
	reports  int // among waiting
	planning bool
	view     *scatter.View // of the last plan
}

func newScatterer() scatterer {
	planner := scatter.New()
	return scatterer{planner: planner, view: planner.View()}
}

// tell queues a call of the planner. It will run on another goroutine, so it may use only what never changes.
func (s *scatterer) tell(call func(*scatter.Planner)) { s.waiting = append(s.waiting, call) }

func (s *scatterer) report(now site.Time, t *wire.Telemetry) {
	if s.reports += len(t.Reports); len(t.Reports) == 0 || s.reports > maxWaitingReports {
		return
	}
	feeder, reports := t.Feeder, slices.Clone(t.Reports)
	s.tell(func(p *scatter.Planner) {
		for i := range reports {
			p.Report(now, feeder, &reports[i])
		}
	})
}

// scatter begins a plan, unless the last is still being made.
func (l *leader) scatter(now site.Time) {
	s := &l.scatterer
	if s.planning {
		return
	}
	budget, enforceLag, allocateLag := l.state.Swing().Budget, l.enforceLag, l.site.AllocateLag()
	planner, calls := s.planner, s.waiting
	s.waiting, s.reports, s.planning = nil, 0, true
	var orders []scatter.Order
	l.ports.Aside(func() {
		for _, call := range calls {
			call(planner)
		}
		planner.Budget(budget)
		planner.Lags(enforceLag, allocateLag)
		orders = planner.Plan(now)
	}, func() {
		if s.planning, s.view = false, planner.View(); l.lead == l && !l.sealed() {
			l.order(orders)
		}
	})
}

func (l *leader) order(all []scatter.Order) {
	for orders := range slices.Chunk(all, maxBatch) {
		offsets := make([]state.SetOffset, len(orders))
		for i, o := range orders {
			offsets[i] = state.SetOffset{Job: o.Job, Seq: o.Offset.Seq, Delay: o.Offset.Delay, From: o.Offset.From}
		}
		l.post(&state.Command{Offsets: offsets})
	}
}

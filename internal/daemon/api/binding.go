package api

import (
	"fmt"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// This file has what the site's status and the metrics say of the named limits as a whole.

// wiringOf returns nil if the wiring has no limit with a hard figure.
func (n news) wiringOf(replicated *state.State) *pb.WiringSummary {
	division := replicated.Division()
	if len(division.Shares) == 0 {
		return nil
	}
	summary := &pb.WiringSummary{Binding: uint32(n.Binding.Limits), Down: uint32(len(division.Down))}
	summary.ReserveUnreported = replicated.Book().Wiring.ReportLasts > 0 && n.hosts.ReserveFor <= 0
	for i, inForce := range replicated.LimitsInForce() {
		if inForce != division.Shares[i].Cap {
			summary.NotInForce++
		}
	}
	return summary
}

// blameWiring names the limits that hold jobs back, beside whatever the feeders' own levels are held by.
func (n news) blameWiring(response *pb.GetSiteResponse) {
	t := response.GetTelemetry()
	if t == nil || n.Binding.Limits == 0 {
		return
	}
	for _, f := range response.GetFeeders() {
		if n.Binding.Feeders[site.FeederID(f.GetId())] && f.GetBound() == pb.Bound_BOUND_NONE {
			f.Bound = pb.Bound_BOUND_NAMED_LIMIT
		}
	}
	reason := "jobs are held back by " + n.Binding.Most
	if more := n.Binding.Limits - 1; more > 0 {
		reason += fmt.Sprintf(", and by %d more; see `splay wiring --binding`", more)
	}
	if t.GetBound() == pb.Bound_BOUND_NONE || t.GetBound() == pb.Bound_BOUND_PEAKS {
		t.Bound, t.BoundReason = pb.Bound_BOUND_NAMED_LIMIT, reason
	} else {
		t.BoundReason += "; some " + reason
	}
}

func wiringMetrics(m series, summary *pb.WiringSummary) {
	if summary == nil {
		return
	}
	m.gauge("limits_binding", "Named limits that hold jobs back. Only the leader knows of any.", float64(summary.GetBinding()))
	m.gauge("limits_not_in_force", "Named limits that are not known to hold.", float64(summary.GetNotInForce()))
	m.gauge("limits_down", "Named limits that were reported to carry nothing.", float64(summary.GetDown()))
	m.gauge("reserve_unreported", "Whether the supply's reserve goes unused for want of a fresh report.", truth(summary.GetReserveUnreported()))
}

package api

import (
	"cmp"
	"fmt"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/daemon/translate"
	"splay/internal/power/corridor"
)

// whyFeedback says why feedback keeps the swing.
var whyFeedback = map[corridor.Keeping]string{
	corridor.NoLimit:   "no budget or limit is set",
	corridor.Sealing:   "the site is about to be sealed",
	corridor.NoGiants:  "the site has too few giant jobs, beside its budget, for sealing to be worth its ballast; `splay swing seal on` seals the site even so",
	corridor.TurnedOff: "`splay swing seal` is off",
	corridor.NoBallast: "sealing needs ballast on every accelerator, and ballast is turned off or some have none",
	corridor.TooNarrow: "a limit is too narrow for the accelerators' overshoot",
}

// whyDoubted says why a sealed site's limits are not guaranteed.
var whyDoubted = map[corridor.Doubt]string{
	corridor.Contradicted: "the measured draw has passed a limit, which may be the sensors' noise, accelerators that do not obey, or a change in the rest of the nodes' draw",
	corridor.Unproven:     "the corridor has not been known on every feeder for a whole window",
	corridor.Overdrawn:    "a cut, lost power, a fault or a tighter limit has moved the corridor by more than a limit allows, and a window has yet to pass",
	corridor.SilentNodes:  "nodes have been silent within the last window, and may have lost their power",
	corridor.OutageCap:    "an outage cap is set, so an outage would move the draw out of the corridor",
	corridor.SoftBallast:  "the accelerators' ballast follows a fall late or only in part",
}

// takeContract adds to an order the parts of a request that change the contract.
func takeContract(order *state.SetSwing, q *pb.SetSwingRequest) error {
	if q.GetSealing() != pb.Sealing_SEALING_UNSPECIFIED {
		if pb.Sealing_name[int32(q.GetSealing())] == "" {
			return invalid("sealing: %d is not a way of sealing", q.GetSealing())
		}
		order.Sealing = new(state.Sealing(q.GetSealing() - pb.Sealing_SEALING_AUTO))
	}
	if len(q.GetLimits()) > corridor.MaxLimits {
		return invalid("limits: %d are more than %d", len(q.GetLimits()), corridor.MaxLimits)
	}
	for _, m := range q.GetLimits() {
		err := cmp.Or(
			number{"limits.window_s", &m.WindowS, corridor.ShortestWindow.Seconds(), corridor.LongestWindow.Seconds()}.check(),
			number{"limits.limit_w", &m.LimitW, 1, state.NoCap}.check())
		if err != nil {
			return err
		}
		window := time.Duration(m.GetWindowS() * float64(time.Second)).Round(time.Millisecond)
		order.Limits = append(order.Limits, corridor.Limit{Window: window, FromHz: m.GetFromHz(), ToHz: m.GetToHz(), Watts: site.Watts(m.GetLimitW())})
	}
	return nil
}

// contractOf returns the site's limits, and how they stand if this controller leads.
func contractOf(replicated *state.State, view *corridor.View) *pb.Contract {
	stored := replicated.Contract()
	contract := &pb.Contract{Sealing: pb.Sealing_SEALING_AUTO + pb.Sealing(stored.Sealing), Sealed: stored.Sealed}
	verdict := view.Judge(replicated.Limits())
	contract.Guaranteed = verdict.Guaranteed && stored.Sealed
	switch {
	case contract.GetGuaranteed():
	case view == nil:
		contract.Reason = "there is no word from a leader"
	case view.Keeping == corridor.Sealed:
		contract.Reason = whyDoubted[verdict.Doubt]
	default:
		contract.Reason = whyFeedback[view.Keeping]
	}
	if stored.Sealed && view != nil && view.Whole {
		contract.LowestW, contract.HighestW, contract.WaitingGpus = float64(view.Corridor.Least), float64(view.Corridor.Most), uint32(view.Waiting)
	}
	for i, margin := range verdict.Margins {
		m := &pb.Margin{Limit: translate.LimitMessage(margin.Limit), Budget: i == 0 && replicated.Swing().Budget > 0, AtMostW: float64(margin.AtMost)}
		if margin.Known {
			m.MeasuredW = new(float64(margin.Measured))
		}
		contract.Margins = append(contract.Margins, m)
	}
	return contract
}

// explainSeal replaces the leveller's reasons, which no sealed node follows.
func explainSeal(response *pb.GetSiteResponse) {
	if t := response.GetTelemetry(); response.GetContract().GetSealed() && t.GetBallastW() > 0 {
		t.Burning, t.BurningReason = pb.Burning_BURNING_SEALED, "because the site is sealed, and its accelerators may not fall out of the corridor"
	}
}

// contractMetrics writes how the limits stand.
func contractMetrics(m series, contract *pb.Contract) {
	m.gauge("swing_sealed", "Whether a corridor keeps the swing, and not feedback.", truth(contract.GetSealed()))
	m.gauge("swing_guaranteed", "Whether the swing budget and the grid's limits hold by construction.", truth(contract.GetGuaranteed()))
	m.gauge("corridor_waiting_gpus", "Accelerators on which a job waits for the corridor to rise.", float64(contract.GetWaitingGpus()))
	for _, margin := range contract.GetMargins() {
		if margin.GetBudget() {
			continue
		}
		limit, band := margin.GetLimit(), ""
		if limit.GetToHz() > 0 {
			band = fmt.Sprintf("%g-%g", limit.GetFromHz(), limit.GetToHz())
		}
		labelled := m.with("window_s", fmt.Sprint(limit.GetWindowS())).with("band_hz", band)
		labelled.gauge("grid_limit_watts", "A grid's limit on the swing in a window, or on the amplitude in a band.", limit.GetLimitW())
		if margin.MeasuredW != nil {
			labelled.gauge("grid_measured_watts", "The highest that the limit's measure has been in the last minute, or in its last window if that is longer.", margin.GetMeasuredW())
		}
	}
}

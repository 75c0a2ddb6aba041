package api

import (
	"cmp"
	"context"
	"math"
	"strings"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/power/sitemeter"
)

var meterStates = map[sitemeter.Standing]pb.MeterState{
	sitemeter.Learning: pb.MeterState_METER_STATE_LEARNING, sitemeter.Trusted: pb.MeterState_METER_STATE_TRUSTED,
	sitemeter.Silent: pb.MeterState_METER_STATE_SILENT, sitemeter.Frozen: pb.MeterState_METER_STATE_FROZEN,
	sitemeter.Late: pb.MeterState_METER_STATE_LATE, sitemeter.Implausible: pb.MeterState_METER_STATE_IMPLAUSIBLE,
	sitemeter.Unmatched: pb.MeterState_METER_STATE_UNMATCHED,
}

func (s *service) SetMeter(ctx context.Context, q *pb.SetMeterRequest) (*pb.SetMeterResponse, error) {
	var meter state.Meter
	if m := q.GetSettings(); m != nil {
		lag := cmp.Or(m.LagS, new(state.DefaultMeterLag.Seconds()))
		if err := cmp.Or(
			number{"settings.most_w", &m.MostW, 1, state.NoCap}.check(), number{"settings.least_w", &m.LeastW, 0, state.NoCap}.check(),
			number{"settings.lag_s", lag, 0, state.MaxMeterLag.Seconds()}.check(),
			number{"settings.patience_s", &m.PatienceS, state.MinMeterPatience.Seconds(), state.MaxMeterPatience.Seconds()}.check(),
		); err != nil {
			return nil, err
		}
		meter = state.Meter{
			Most: site.Watts(m.GetMostW()), Least: site.Watts(m.GetLeastW()),
			Lag: pb.Duration(*lag), Patience: cmp.Or(pb.Duration(m.GetPatienceS()), state.DefaultMeterPatience),
		}
	}
	defer s.forgetLatest()
	_, err := s.propose(ctx, state.Command{SetMeter: &meter})
	return &pb.SetMeterResponse{}, err
}

func (s *service) ReportMeter(ctx context.Context, q *pb.ReportMeterRequest) (*pb.ReportMeterResponse, error) {
	if err := cmp.Or(number{"watts", &q.Watts, 0, state.NoCap}.check(), number{"age_s", &q.AgeS, 0, year}.check()); err != nil {
		return nil, err
	}
	if leader, ok := s.leaderElsewhere(ctx); ok {
		ctx, cancel := context.WithTimeout(ctx, forwardPatience)
		defer cancel()
		return relay(forward(ctx, s, leader, pb.SplayClient.ReportMeter, q))
	}
	meter, err := await(ctx, s, func(now mono.Time, c *controller.Controller, done func(*pb.Meter, error)) {
		if !c.ReadMeter(now, q.GetWatts(), pb.Duration(q.GetAgeS())) {
			done(nil, connect.NewError(connect.CodeUnavailable, "only the leader takes readings, and none can be reached"))
			return
		}
		done(meterOf(c.State(), c.MeterStatus(), c.Time(now)), nil)
	})
	if err == nil && meter == nil {
		err = connect.NewError(connect.CodeFailedPrecondition, "the site has no meter; an operator must first run `splay meter set`")
	}
	return &pb.ReportMeterResponse{Meter: meter}, answer(err)
}

// meterOf returns nil if the site has no meter. The status is zero on any controller but the leader.
func meterOf(replicated *state.State, status sitemeter.Status, now site.Time) *pb.Meter {
	settings := replicated.Meter()
	if !settings.On() {
		return nil
	}
	m := &pb.Meter{
		Settings: &pb.MeterSettings{
			MostW: float64(settings.Most), LeastW: float64(settings.Least), LagS: new(settings.Lag.Seconds()), PatienceS: settings.Patience.Seconds(),
		},
		KeptW: float64(replicated.Book().Other), State: meterStates[status.Standing],
	}
	if status.At != 0 {
		m.ReadingW, m.AgeS = &status.Reading, max(now.Sub(status.At).Seconds(), 0)
	}
	if status.Compared {
		m.DifferenceW = new(math.Round(status.Difference))
	}
	return m
}

func (m series) meter(meter *pb.Meter) {
	if meter == nil {
		return
	}
	m.gauge("meter_kept_watts", "What comes off the cap for load that is not the nodes'.", meter.GetKeptW())
	m.gauge("meter_most_watts", "The most that the operator expects that load to be.", meter.GetSettings().GetMostW())
	for _, standing := range meterStates {
		m.with("state", strings.TrimPrefix(label(standing), "state_")).gauge("meter_state", "1 for how the site's meter stands.", truth(meter.GetState() == standing))
	}
	if meter.ReadingW != nil {
		m.gauge("meter_watts", "The latest reading of the site's meter.", meter.GetReadingW())
		m.gauge("meter_age_seconds", "The age of that reading.", meter.GetAgeS())
	}
	if meter.DifferenceW != nil {
		m.gauge("meter_difference_watts", "The site's meter less the nodes' sum.", meter.GetDifferenceW())
	}
}

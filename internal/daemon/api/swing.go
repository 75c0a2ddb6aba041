package api

import (
	"cmp"
	"context"
	"math"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/telemetry"
)

func (s *service) SetSwing(ctx context.Context, q *pb.SetSwingRequest) (*pb.SetSwingResponse, error) {
	if q.BudgetW == nil && q.Ballast == nil && q.Ready == nil && q.SecondLimitW == nil && q.Band == nil && len(q.GetLimits()) == 0 && q.GetSealing() == 0 {
		return nil, invalid("budget_w, ballast, ready, second_limit_w, band, limits, sealing: set at least one")
	}
	order := &state.SetSwing{Ballast: q.Ballast, Ready: q.Ready}
	if q.BudgetW != nil {
		if err := (number{"budget_w", q.BudgetW, 1, state.NoCap}).check(); err != nil {
			return nil, err
		}
		order.Budget = new(site.Watts(q.GetBudgetW()))
	}
	if q.SecondLimitW != nil {
		if err := (number{"second_limit_w", q.SecondLimitW, 1, state.NoCap}).check(); err != nil {
			return nil, err
		}
		order.Second = new(site.Watts(q.GetSecondLimitW()))
	}
	if band := q.GetBand(); band != nil {
		if err := checkBand(band); err != nil {
			return nil, err
		}
		order.Band = &state.Band{LowHz: band.GetLowHz(), HighHz: band.GetHighHz(), Limit: site.Watts(band.GetLimitW())}
	}
	if err := takeContract(order, q); err != nil {
		return nil, err
	}
	defer s.forgetLatest()
	_, err := s.propose(ctx, state.Command{SetSwing: order})
	return &pb.SetSwingResponse{}, err
}

func checkBand(band *pb.Band) error {
	low, high, limit := band.GetLowHz(), band.GetHighHz(), band.GetLimitW()
	err := cmp.Or(
		number{"band.low_hz", &low, telemetry.LowestHz, telemetry.HighestHz}.check(),
		number{"band.high_hz", &high, telemetry.LowestHz, telemetry.HighestHz}.check(),
		number{"band.limit_w", &limit, 1, state.NoCap}.check())
	switch {
	case err != nil, low == 0 && high == 0 && limit == 0:
		return err
	case low == 0 || high == 0 || limit == 0:
		return invalid("band: set all of low_hz, high_hz and limit_w, or none of them to remove the band")
	case low > high:
		return invalid("band: low_hz, %v, is above high_hz, %v", low, high)
	}
	return nil
}

func bandOf(band state.Band) *pb.Band {
	if band.Limit == 0 {
		return nil
	}
	return &pb.Band{LowHz: band.LowHz, HighHz: band.HighHz, LimitW: float64(band.Limit)}
}

// amplitude returns the draw's amplitude in a band, or nil if there is no band or no spectrum yet.
func (n news) amplitude(band state.Band) *float64 {
	if band.Limit == 0 || n.Coherence == nil || len(n.Coherence.Spectrum.Amplitude) == 0 {
		return nil
	}
	spectrum := &n.Coherence.Spectrum
	return new(math.Round(telemetry.BandAmplitude(spectrum.Amplitude, spectrum.Step, band.LowHz, band.HighHz)))
}

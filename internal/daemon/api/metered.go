package api

import (
	"context"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/mono"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/power/otherload"
)

func (s *service) ReportMeters(ctx context.Context, q *pb.ReportMetersRequest) (*pb.ReportMetersResponse, error) {
	if leader, elsewhere := s.leaderElsewhere(ctx); elsewhere {
		return relay(forward(ctx, s, leader, pb.SplayClient.ReportMeters, q))
	}
	v, err := s.read(ctx, pb.Consistency_CONSISTENCY_STRICT)
	if err != nil {
		return nil, err
	}
	for _, reading := range q.GetReadings() {
		if i, known := v.State.Tree().Find(reading.GetLimit()); !known || v.State.Tree().Elements[i].Meter == 0 {
			return nil, v.missing("meter on %.64q in the wiring", reading.GetLimit())
		}
		for _, n := range []number{{"watts", &reading.Watts, 0, state.NoCap}, {"age_s", &reading.AgeS, 0, 24 * time.Hour.Seconds()}} {
			if err := n.check(); err != nil {
				return nil, err
			}
		}
	}
	leads, err := look(ctx, s, func(now mono.Time, c *controller.Controller) bool {
		for _, reading := range q.GetReadings() {
			c.ReadMeter(now, reading.GetLimit(), reading.GetWatts(), pb.Duration(reading.GetAgeS()))
		}
		return c.Leading()
	})
	if err == nil && !leads {
		err = answer(controller.ErrUnavailable)
	}
	if err == nil {
		s.recordMeters(v, q.GetReadings())
	}
	return &pb.ReportMetersResponse{}, err
}

// meterOf returns nil for a limit that has none.
func (t *loadedTree) meterOf(limit int) *pb.MeterStatus {
	if t.Elements[limit].Meter == 0 {
		return nil
	}
	m := &pb.MeterStatus{OtherW: float64(t.State.OtherLoad(limit)), StatedW: float64(t.Other(limit))}
	status := t.news.Meters[t.Elements[limit].Name]
	m.Standing = meterStandings[status.Standing]
	if status.At != 0 {
		m.ReadingW = &status.Reading
	}
	return m
}

var meterStandings = map[otherload.Standing]pb.MeterStanding{
	otherload.Learning:    pb.MeterStanding_METER_STANDING_LEARNING,
	otherload.Trusted:     pb.MeterStanding_METER_STANDING_TRUSTED,
	otherload.Silent:      pb.MeterStanding_METER_STANDING_SILENT,
	otherload.Frozen:      pb.MeterStanding_METER_STANDING_FROZEN,
	otherload.Late:        pb.MeterStanding_METER_STANDING_LATE,
	otherload.Implausible: pb.MeterStanding_METER_STANDING_IMPLAUSIBLE,
	otherload.Unmatched:   pb.MeterStanding_METER_STANDING_UNMATCHED,
}

package bench

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "splay/api/splayv1"
)

func (e *events) Curtail(event int) {
	u := e.users
	asked := &u.scenario.Events[event]
	zero := time.Now().Add(-e.bed.Now())
	order := &pb.CurtailRequest{
		CapW: asked.CapW, By: timestamppb.New(zero.Add(pb.Duration(asked.AtS))), ForS: asked.ForS, RampS: asked.RampS,
		IdempotencyKey: u.scenario.Order(event, 0).Key,
	}
	u.calls.Go(func() { _, _ = insist(u.ctx, u.api.Curtail, order) }) // the records show what came of it
}

package adopt

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	pb "splay/api/splayv1"
)

func TestWorkThatBeginsInAnOutageIsDeclaredWithItsWholeAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outage = 14 * time.Second
		ctx, stop := context.WithCancel(t.Context())
		back, age := time.After(outage), 0.0
		find := func() ([]Work, error) { return []Work{{Gang: "g", Slots: 1, Members: 1}}, nil }
		new(Adopter).Follow(ctx, find, func(ctx context.Context, request *pb.AdoptRequest) (*pb.AdoptResponse, error) {
			select {
			case <-ctx.Done():
				return nil, ctx.Err()
			case <-back:
				age = request.GetWork()[0].GetAgeS()
				stop()
				return &pb.AdoptResponse{}, nil
			}
		})
		if age < (outage - freshFor).Seconds() {
			t.Errorf("after %v it is said to have run for %.1f s", outage, age)
		}
	})
}

package bench

import (
	"crypto/rand"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "splay/api/splayv1"
	"splay/internal/base/wait"
	"splay/internal/lab/plant"
	"splay/internal/lab/record"
	"splay/internal/lab/rig"
	"splay/internal/lab/scenario"
)

// Curtail orders a curtailment for a date, as a utility would. The records show what came of it.
func (e *events) Curtail(event *scenario.Event) {
	u := e.users
	order := &pb.CurtailRequest{
		CapW: event.CapW, Start: timestamppb.New(time.Now().Add(scenario.Seconds(event.AtS) - u.bed.Now())),
		RampS: event.RampS, DurationS: event.ForS, IdempotencyKey: rand.Text(),
	}
	u.calls.Go(func() { _, _ = insist(u.ctx, u.api.Curtail, order) })
}

// readMeter sends the site meter's readings until the run ends. One that is lost is not sent again.
func (u *users) readMeter(meter *rig.SiteMeter) {
	for wait.For(u.ctx, meter.Every) {
		if watts, reported := meter.Read(u.bed.Now()); reported {
			u.calls.Go(func() { _, _ = u.api.ReportMeter(u.ctx, &pb.ReportMeterRequest{Watts: watts}) })
		}
	}
}

// draws is a record.Meter whose draw may be read while it is being written.
type draws struct {
	*record.Meter
	mu sync.Mutex
}

func (d *draws) Flow(flow *plant.Flow) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.Meter.Flow(flow)
}

func (d *draws) DrawAt(at time.Duration) float64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.Meter.DrawAt(at)
}

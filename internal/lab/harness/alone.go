package harness

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/daemon/agentd"
	"splay/internal/daemon/child"
	"splay/internal/daemon/clock"
	"splay/internal/daemon/guardd"
	"splay/internal/lab/liveplant"
	"splay/internal/lab/scenario"
	"splay/internal/power/lease"
)

// Simulate is the [agentd.Supplier] that gives an agent a plant of its own, in its process.
func Simulate(ctx context.Context, config *agentd.Config) (*agentd.Supplied, error) {
	s, err := scenario.Parse([]byte(`{"duration_s": 1, "site": {"cap_w": 1e11, "nodes": 1, "accelerators_per_node": 8}, "jobs": []}`))
	if err != nil {
		return nil, err
	}
	hardware := config.HardwareOver(s.Hardware())
	describe(s, hardware)
	if err := s.Check(); err != nil {
		return nil, fmt.Errorf("%w: hardware: %w", agentd.ErrConfig, err)
	}
	plant, err := liveplant.New(s, 0, 1)
	if err != nil {
		return nil, err
	}
	board, err := liveplant.OpenBoard(plant.BoardPath())
	if err != nil {
		return nil, err
	}
	draws, err := optionalLog("draw_log", config.DrawLog)
	if err != nil {
		return nil, err
	}
	zero := clock.Now()
	plant.Begin(context.WithoutCancel(ctx), zero) // the guard needs it to the last
	go logDraw(draws, plant, zero)
	ours, theirs := net.Pipe()
	go plant.Serve(child.NewLink(theirs, linkBacklog), 0, 1)
	client := liveplant.NewClient(child.NewLink(ours, linkBacklog), 0, 1)
	go client.Listen(nil) // no job played here uses the hook

	supplied := &agentd.Supplied{
		Hardware: hardware, Devices: board.Device(0), Address: guardd.Address{Path: plant.BoardPath()}, Work: work{client.Jobs(0), true},
	}
	grants, err := optionalLog("grant_log", config.GrantLog)
	if err != nil {
		return nil, err
	}
	allocations, err := optionalLog("allocation_log", config.AllocationLog)
	if err != nil {
		return nil, err
	}
	supplied.Holding = func(entitlement lease.Entitlement) { logEntitlement(grants, allocations, entitlement) }
	return supplied, nil
}

// optionalLog opens the file that a setting names. With no path, what is written is dropped.
func optionalLog(setting, path string) (io.Writer, error) {
	if path == "" {
		return io.Discard, nil
	}
	log, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", agentd.ErrConfig, setting, err)
	}
	return log, nil
}

// logDraw empties the plant's meter for ever, and writes a line for each stretch of one draw.
func logDraw(log io.Writer, meter *liveplant.Plant, zero mono.Time) {
	var from time.Duration
	var watts, ballast float64
	for range time.Tick(time.Second / 4) {
		readout := meter.Collect()
		var lines []byte
		closeAt := func(until time.Duration) {
			if until > from {
				lines, from = fmt.Appendln(lines, int64(zero.Add(from)), int64(zero.Add(until)), watts, ballast), until
			}
		}
		for _, flow := range readout.Flows {
			closeAt(flow.At)
			watts, ballast = flow.DrawW, flow.BallastW
		}
		closeAt(readout.Through)
		if _, err := log.Write(lines); err != nil {
			panic(err) // a draw that the log missed would make a run look safer than it was
		}
	}
}

// logEntitlement writes a line to each log for a change or renewal of what the node may draw. That in grants
// has the time and the lease. That in allocations goes on to the pledge and the allocation.
func logEntitlement(grants, allocations io.Writer, e lease.Entitlement) {
	now := int64(clock.Now())
	_, ofGrant := fmt.Fprintln(grants, now, int64(e.Expiry), int64(e.Watts))
	_, ofAllocation := fmt.Fprintln(allocations, now, int64(e.Expiry), int64(e.Watts), int64(e.Until), int64(e.Kept), int64(e.From), int64(e.Allocation))
	if err := errors.Join(ofGrant, ofAllocation); err != nil {
		panic(err) // a grant that a log missed would make a run look safer than it was
	}
}

// describe makes a scenario's nodes of this hardware.
func describe(s *scenario.Scenario, h site.Hardware) {
	a := &s.Accelerator
	s.Site.AcceleratorsPerNode, s.Site.NodeBaseW = h.Accelerators, float64(h.Base)
	a.PeakW, a.FloorW, a.IdleW, a.Overshoot, a.SensorNoise = float64(h.Peak), float64(h.Floor), float64(h.Idle), h.Overshoot, h.SensorNoise
	s.Site.NodeIdleW = float64(h.NodeIdle)
	a.SensorError, a.Ballast = h.SensorError, h.Ballast
	a.ActuationMS, a.SensorLagMS, a.SensorAverageMS = 1e3*h.Actuation.Seconds(), 1e3*h.SensorLag.Seconds(), 1e3*h.SensorAverage.Seconds()
}

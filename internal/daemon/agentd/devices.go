package agentd

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"strconv"
	"time"

	"splay/internal/daemon/child"
	"splay/internal/daemon/clock"
	"splay/internal/device"
	"splay/internal/liveplant"
	"splay/internal/mono"
	"splay/internal/nvml"
	"splay/internal/scenario"
	"splay/internal/site"
)

// realCards are NVML's accelerators, with sensors that do not block.
type realCards struct {
	device.Sensors
	device.Limits
}

// openNVML gives the machine its real accelerators. It goes on without those that do not answer.
func (m *machine) openNVML(ctx context.Context, config *Config, jobs *jobsConfig) error {
	node, err := nvml.Open()
	if err != nil {
		return fmt.Errorf("%w (to try splay without accelerators, set simulate: true)", err)
	}
	found, err := nvml.Find(node)
	if err != nil {
		return err
	}
	if m.guard.Ballast, err = found.ProvenBallast(config.DataDir); err != nil {
		slog.Warn("ballast is off; run splay calibrate again", "error", err)
	}
	found.Hardware.Ballast = m.guard.Ballast != ""
	hardware := config.Hardware.over(found.Hardware)
	switch {
	case hardware.Accelerators != found.Hardware.Accelerators:
		return fmt.Errorf("%w: hardware.gpus: %d, but the node has %d", ErrConfig, hardware.Accelerators, found.Hardware.Accelerators)
	case hardware.Floor < found.Lowest:
		return fmt.Errorf("%w: hardware.floor_w: %v is under the lowest limit that the accelerators accept, %v", ErrConfig, hardware.Floor, found.Lowest)
	case hardware.Peak > found.Hardware.Peak:
		return fmt.Errorf("%w: hardware.peak_w: %v is over the accelerators' highest limit, %v", ErrConfig, hardware.Peak, found.Hardware.Peak)
	case hardware.Ballast && !found.Hardware.Ballast:
		slog.Warn("hardware.ballast: it stays off until splay calibrate has shown that it works on this node's accelerators")
		hardware.Ballast = false
	case !hardware.Ballast:
		m.guard.Ballast = ""
	}
	for _, card := range found.Cards {
		m.record.Model = cmp.Or(m.record.Model, card.Model)
	}
	m.watchCards(ctx, node, found)
	m.readyLimits(config.mode, node, &hardware)
	m.devices, m.guard.Hardware = realCards{nvml.Poll(ctx, node), node}, inMode(config.mode, hardware)
	jobs.uuids, jobs.processes = found.UUIDs(), node.Processes
	// Many programs take only numbers. But CUDA numbers only the cards that it can
	// open, so one that is lost would shift the rest onto other jobs' cards.
	jobs.runner.Device = func(slot int) string {
		if m.health.sound() {
			return strconv.Itoa(slot)
		}
		return found.Cards[slot].UUID
	}
	return nil
}

// watchCards takes out of service the cards that cannot run a job, now and as the driver reports them.
func (m *machine) watchCards(ctx context.Context, node nvml.Node, found *nvml.Survey) {
	for i, card := range found.Cards {
		if found.Errors[i] != nil {
			m.health.condemn(i, found.Errors[i])
		} else if card.Partitioned {
			m.health.condemn(i, "MIG is on, and splay gives out whole accelerators")
		}
	}
	go func() {
		err := node.Watch(ctx, func(xid nvml.Xid) {
			slog.Warn("the driver reports an error", "accelerator", xid.Accelerator, "xid", xid.Code)
			if xid.Fatal() {
				m.health.condemn(xid.Accelerator, fmt.Sprint("Xid ", xid.Code))
			}
		})
		if err != nil {
			slog.Warn("a bad accelerator will be noticed only when its calls fail", "error", err)
		}
	}()
}

// simulate gives the machine a plant of its own, in this process.
func (m *machine) simulate(ctx context.Context, config *Config, jobs *jobsConfig) error {
	s, err := scenario.Parse([]byte(`{"duration_s": 1, "site": {"cap_w": 1e11, "nodes": 1, "accelerators_per_node": 8}, "jobs": []}`))
	if err != nil {
		return err
	}
	hardware := inMode(config.mode, config.Hardware.over(s.Hardware()))
	describe(s, hardware)
	if err := s.Check(); err != nil {
		return fmt.Errorf("%w: hardware: %w", ErrConfig, err)
	}
	plant, err := liveplant.New(s, 0, 1)
	if err != nil {
		return err
	}
	board, err := liveplant.OpenBoard(plant.BoardPath())
	if err != nil {
		return err
	}
	draws := io.Discard
	if config.DrawLog != "" {
		if draws, err = openLog(config.DrawLog); err != nil {
			return fmt.Errorf("%w: draw_log: %w", ErrConfig, err)
		}
	}
	zero := clock.Now()
	plant.Begin(context.WithoutCancel(ctx), zero) // the guard needs it to the last
	go logDraw(draws, plant, zero)
	ours, theirs := net.Pipe()
	go plant.Serve(child.NewLink(theirs, linkBacklog), 0, 1)
	client := liveplant.NewClient(child.NewLink(ours, linkBacklog), 0, 1)
	go client.Listen(func(int, site.JobID, bool) {}) // no job played here uses the hook

	m.devices, m.guard.Hardware, m.guard.Board = board.Device(0), hardware, plant.BoardPath()
	jobs.simulated, jobs.alone = client.Jobs(0), true
	if config.GrantLog == "" {
		return nil
	}
	return m.logGrants(config.GrantLog)
}

func openLog(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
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

// logGrants appends a line to a file for each change or renewal of the node's grant.
func (m *machine) logGrants(path string) error {
	log, err := openLog(path)
	if err != nil {
		return fmt.Errorf("%w: grant_log: %w", ErrConfig, err)
	}
	m.meter = func(watts site.Watts, expiry mono.Time) {
		if _, err := fmt.Fprintln(log, int64(clock.Now()), int64(expiry), int64(watts)); err != nil {
			panic(err) // a grant that the log missed would make a run look safer than it was
		}
	}
	return nil
}

// describe makes a scenario's nodes of this hardware.
func describe(s *scenario.Scenario, h site.Hardware) {
	a := &s.Accelerator
	s.Site.AcceleratorsPerNode, s.Site.NodeBaseW = h.Accelerators, float64(h.Base)
	a.PeakW, a.FloorW, a.IdleW, a.Overshoot, a.SensorNoise = float64(h.Peak), float64(h.Floor), float64(h.Idle), h.Overshoot, h.SensorNoise
	a.SensorError, a.Ballast = h.SensorError, h.Ballast
	a.ActuationMS, a.SensorLagMS, a.SensorAverageMS = 1e3*h.Actuation.Seconds(), 1e3*h.SensorLag.Seconds(), 1e3*h.SensorAverage.Seconds()
}

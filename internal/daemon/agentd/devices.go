package agentd

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"

	"splay/internal/base/device"
	"splay/internal/base/site"
	"splay/internal/daemon/guardd"
	"splay/internal/daemon/nvml"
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
	if err := config.CheckDefaultMode(node, found); err != nil {
		return err
	}
	if m.guard.Ballast, err = found.ProvenBallast(config.DataDir); err != nil {
		slog.Warn("ballast is off; run splay calibrate again", "error", err)
	}
	if err := m.measureIdle(config, node, found); err != nil {
		return err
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
	hardware.ByFiller = m.guard.Ballast == nvml.Filler
	for _, card := range found.Cards {
		m.record.Model = cmp.Or(m.record.Model, card.Model)
		jobs.runner.MinorsAreGuesses = jobs.runner.MinorsAreGuesses || card.MinorIsGuess
	}
	m.guard.ParallelWrites = config.Hardware.ParallelWrites
	guardd.ReserveThreads(node.Count())
	m.watchCards(ctx, config.DataDir, node, found)
	if m.cards = node; config.mode != site.Shadow {
		if m.ceilings, err = findCeilings(config, node, found, &hardware); err != nil {
			return err
		}
		if jobs.runner.Attendance, err = attendance(config.DataDir); err != nil {
			return err
		}
		if peak := ungovernedPeak(config.DataDir, node, found); peak > hardware.Peak {
			m.ungoverned = peak
		}
	} else if hardware.Peak = ungovernedPeak(config.DataDir, node, found); !governed(config.DataDir) {
		go warnIfFloored(node, found.Cards[0]) // a card may hang
	}
	m.polled = nvml.Poll(ctx, node, 0)
	m.devices, m.counters, m.guard.Hardware = realCards{m.polled, node}, m.polled, inMode(config.mode, hardware)
	jobs.uuids, jobs.processes = found.UUIDs(), node.Processes
	// Many programs take only numbers. But CUDA numbers only the cards that it can
	// open, so one that is lost would shift the rest onto other jobs' cards.
	jobs.runner.UUID = func(slot int) string {
		if m.health.sound() {
			return ""
		}
		return found.Cards[slot].UUID
	}
	jobs.runner.Minor = func(slot int) (int, error) {
		card, err := node.Describe(slot) // which was kept when the card opened, as it did before it was given a task
		return card.Minor, err
	}
	return nil
}

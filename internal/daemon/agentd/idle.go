package agentd

import (
	"cmp"
	"fmt"
	"log/slog"

	"splay/internal/base/site"
	"splay/internal/daemon/nvml"
	"splay/internal/power/wire"
)

// measureIdle gives the survey's hardware the cards' measured idle draw, and a floor that covers it.
//
// The controllers reserve a governed node's floor as it was enrolled. So the measurement that it was enrolled
// with is kept on record and goes on setting the floor, and a later one can only say that this is too low.
// If that record is lost, the enrolment itself gives the floor.
func (m *machine) measureIdle(config *Config, node nvml.Node, found *nvml.Survey) error {
	recorded, err := nvml.RecordedIdle(config.DataDir)
	if err != nil {
		slog.Warn("the idle draw that the node was enrolled with cannot be read", "error", err)
	}
	defaults := found.Hardware
	idle := cmp.Or(found.MeasureIdle(node), recorded)
	reserved := m.record.enrolled() && m.record.Mode != site.Shadow
	if idle == (nvml.Idle{}) && !reserved && config.mode != site.Shadow && config.Hardware.FloorW == nil {
		idle = found.MeasureHeld(node, OwnLimits(config.DataDir))
	}
	found.TakeIdle(idle)
	measured := &found.Hardware
	if reserved {
		floor := recorded.Over(defaults).Floor
		lost := recorded == nvml.Idle{} && (err != nil || measured.Floor > defaults.Floor)
		if lost {
			floor = max(floor, m.record.Hardware.Floor)
		}
		measured.Floor, measured.Idle = floor, min(measured.Idle, floor)
	}
	hardware := config.Hardware.over(*measured)
	covered := idle.Most <= hardware.Cost(hardware.Floor) || config.mode == site.Shadow
	switch {
	case !covered && reserved:
		slog.Error("idle accelerators draw more than their floor covers, so the cap can be passed; enrol the node again, with no hardware.floor_w or a higher one",
			"idle", idle.Most, "floor", hardware.Floor)
	case !covered:
		return fmt.Errorf("%w: hardware.floor_w: %v does not cover the %v that an idle accelerator draws, and no limit lowers that; leave it out, or raise it",
			ErrConfig, hardware.Floor, idle.Most)
	case measured.Floor > defaults.Floor:
		slog.Info("idle accelerators draw more than their lowest limit, so the default floor is higher", "idle", idle.Most, "floor", measured.Floor)
	}
	if reserved || idle == recorded {
		return nil
	}
	// A full disk need stop only a node whose next agent would find another floor.
	if err := idle.Record(config.DataDir); err != nil && measured.Floor != recorded.Over(defaults).Floor {
		return fmt.Errorf("record the floor that was measured: %w", err)
	}
	return nil
}

// polledTasks has the cards that have a task read quickly, and the rest slowly.
type polledTasks struct {
	Tasks
	polled *nvml.Polled
}

func (p polledTasks) Run(tasks []wire.Task) {
	var used site.Slots
	for i := range tasks {
		used |= tasks[i].Slots
	}
	p.polled.Use(used)
	p.Tasks.Run(tasks)
}

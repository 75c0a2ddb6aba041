package agentd

import (
	"fmt"

	"splay/internal/base/site"
	"splay/internal/daemon/nvml"
	"splay/internal/daemon/runner"
)

// CheckDefaultMode fails if the configuration states no mode, and the default one would hold somebody else's work at the floor.
// A node that splay schedules already is let through: the controllers count it at its floor, so refusing would free nothing.
func (c *Config) CheckDefaultMode(node nvml.Node, found *nvml.Survey) error {
	mode, enrolled := EnrolledMode(c.DataDir)
	if c.Mode != "" || enrolled && mode == site.Schedule || runner.HasUnendedTask(c.tasksDir()) {
		return nil
	}
	busy := found.Busy(node)
	if len(busy) == 0 {
		return nil
	}
	advice := "give shadow or adopt to run beside another scheduler, or schedule to hold that work at the floor"
	if enrolled {
		advice = fmt.Sprintf("the node is enrolled in mode %v, so put that mode back, or state another", mode)
	}
	return fmt.Errorf("%w: mode: required, since accelerators %v are busy with work that splay did not start: %s", ErrConfig, busy, advice)
}

package agentd

import (
	"fmt"
	"slices"

	"splay/internal/base/site"
)

// needs reports whether the node's jobs may not do without a part of containment. A simulated node is for trying splay out anywhere.
func (c *Config) needs(part string) bool {
	return c.mode == site.Schedule && !c.Simulate && !slices.Contains(c.RunWithout, part)
}

func (c *Config) checkRunWithout() error {
	for _, part := range c.RunWithout {
		if part != "cgroup" && part != "cpu" {
			return fmt.Errorf("run_without: %q is neither cgroup nor cpu", part)
		}
	}
	return nil
}

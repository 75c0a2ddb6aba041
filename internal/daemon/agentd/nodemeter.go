package agentd

import (
	"context"
	"fmt"

	"splay/internal/daemon/powermeter"
)

// pollMeter has the node's own meter read until ctx ends, if config names one.
func (m *machine) pollMeter(ctx context.Context, config *powermeter.Config) error {
	if !config.Given() {
		return nil
	}
	read, err := config.Open()
	if err != nil {
		return fmt.Errorf("%w: node_meter.%w", ErrConfig, err)
	}
	m.nodeMeter = powermeter.Poll(ctx, read, config.Spec(), m.guard.Clock.Now)
	return nil
}

// PollMeter gives the node a meter of its whole draw, until ctx ends. It comes before Serve.
func (g *Guest) PollMeter(ctx context.Context, config *powermeter.Config) error {
	return g.machine.pollMeter(ctx, config)
}

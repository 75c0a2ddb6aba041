package agentd

import (
	"context"
	"fmt"

	"splay/client"
	"splay/internal/base/site"
)

// changeBase has the controllers reserve another base for an enrolled node, before its agent counts on that.
// The record comes last. If the agent dies first, the next one's check-in sets the controllers right.
func (m *machine) changeBase(ctx context.Context, config *Config, base site.Watts) error {
	next := m.record.Identity
	next.Hardware = m.guard.Hardware
	next.Hardware.Base = base
	request := next.enrolment(config.Advertise)
	request.OutOfService = m.health.outOfService()
	api, err := m.connect(config.Controllers)
	if err != nil {
		return err
	}
	defer api.Close()
	err = persist(ctx, "change the node's base", func() error {
		_, err := api.Enrol(ctx, request)
		return err
	})
	if err != nil && ctx.Err() == nil && !client.Unknown(err) {
		return fmt.Errorf("%w: hardware.base_w: %w; it is enrolled with %v", ErrConfig, err, m.record.Hardware.Base)
	}
	if err != nil {
		return err
	}
	m.record.Identity, m.guard.Hardware = next, next.Hardware
	return m.record.save()
}

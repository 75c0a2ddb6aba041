package agentd

import (
	"context"
	"log/slog"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/daemon/guardd"
)

// lastWordWithin bounds by how much controllers that are out of reach delay an agent's exit.
const lastWordWithin = 500 * time.Millisecond

// giveLastWord tells the controllers that the node has no allocation, if the agent that has just stopped left it none.
func (m *machine) giveLastWord(ctx context.Context, seeds []string) {
	if m.record.Mode == site.Shadow || guardd.Allocated(m.guard.Dir) {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastWordWithin)
	defer cancel()
	if err := m.declareStopped(ctx, seeds); err != nil {
		slog.Info("the controllers may keep this node's allocation until it is back", "error", err)
	}
}

func (m *machine) declareStopped(ctx context.Context, seeds []string) error {
	// The next agent must know of the word whatever becomes of the call.
	m.record.mu.Lock()
	m.record.LastStop = m.record.Boot
	err := m.record.save()
	m.record.mu.Unlock()
	if err != nil {
		return err
	}
	api, err := m.connect(seeds)
	if err != nil {
		return err
	}
	defer api.Close()
	_, err = api.DeclareStopped(ctx, &pb.DeclareStoppedRequest{Boot: m.record.Boot})
	return err
}

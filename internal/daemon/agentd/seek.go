package agentd

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/daemon/datagram"
)

// A node that nobody answers looks for the controllers after one to two pauses, which double from the first to the last.
const (
	firstSeek = 2 * time.Second
	lastSeek  = 30 * time.Second
)

// findControllers asks the API where the controllers are, and tells the agent.
func (m *machine) findControllers(ctx context.Context, api *client.Client) error {
	list, err := api.ListControllers(ctx, &pb.ListControllersRequest{Consistency: pb.Consistency_CONSISTENCY_STRICT})
	if err != nil {
		return err
	}
	roster := datagram.Roster{Addresses: map[site.ControllerID]string{}}
	for _, controller := range list.GetControllers() {
		roster.Addresses[site.ControllerID(controller.GetId())] = controller.GetAddress()
	}
	select {
	case m.rosters <- roster:
	case <-ctx.Done():
	}
	return nil
}

// seek looks for the controllers whenever none on record answers, since the cluster may have been restored at
// an address that only the configuration names. With no such address it keeps quiet, and adds to no overload.
func (m *machine) seek(ctx context.Context, api *client.Client) {
	for pause := firstSeek; wait.For(ctx, pause+rand.N(pause)); {
		if !m.otherSeeds.Load() || !m.unanswered(ctx) {
			pause = firstSeek
			continue
		}
		pause = min(2*pause, lastSeek)
		if err := m.findControllers(ctx, api); err != nil {
			slog.Debug("cannot find the controllers", "error", err)
		}
		api.Close()
	}
}

// unanswered reports whether the agent has asked for a lease in vain for explainAfter.
func (m *machine) unanswered(ctx context.Context) (yes bool) {
	if n := m.current.Load(); n != nil {
		_ = n.inbox.Do(ctx, func(mono.Time) { yes = n.answers.explained }) // an agent that is stopping needs nobody
	}
	return yes
}

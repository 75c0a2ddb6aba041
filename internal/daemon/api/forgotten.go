package api

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/cluster/state"
)

// mostNamed is how many forgotten nodes a refusal names.
const mostNamed = 20

// hails has the time of the last call of each node that a restore has forgotten.
type hails struct {
	sync.Mutex
	last map[site.NodeID]hail
}

type hail struct {
	name string
	at   time.Time
}

// since returns the names of those that have called since then, in order.
func (h *hails) since(then time.Time) (names []string) {
	h.Lock()
	defer h.Unlock()
	for _, last := range h.last {
		if last.at.After(then) {
			names = append(names, fmt.Sprintf("%.128q", last.name))
		}
	}
	slices.Sort(names)
	return names
}

// Forgot is [state.State.Forgot]. A controller that is out of touch may be left over from an earlier cluster, and says no.
func (s *Server) Forgot(ctx context.Context, node site.NodeID, era uint64) bool {
	now, err := s.service.latest(ctx)
	return err == nil && now.inTouch() && now.State.Forgot(node, era)
}

// Hailed takes note that a forgotten node has just called, and has proved its key.
func (s *Server) Hailed(node site.NodeID, name string) {
	h := &s.service.hails
	h.Lock()
	defer h.Unlock()
	if h.last == nil {
		h.last = map[site.NodeID]hail{}
	}
	h.last[node] = hail{name, time.Now()}
}

// refuseForgotten fails if a hold is about to end, and a forgotten node calls within listenFor.
// Its floor is not reserved, and it may be running one of the backup's jobs.
func (s *service) refuseForgotten(ctx context.Context, force bool, ends func(*state.State) bool) error {
	if force {
		return nil
	}
	v, err := s.read(ctx, pb.Consistency_CONSISTENCY_STRICT)
	if err != nil || !ends(v.State) {
		return err
	}
	began := time.Now()
	if !wait.For(ctx, listenFor) {
		return errNotServing.WithCause(ctx.Err())
	}
	names := s.hails.since(began)
	if len(names) == 0 {
		return nil
	}
	if more := len(names) - mostNamed; more > 0 {
		names = append(names[:mostNamed], fmt.Sprintf("and %d more", more))
	}
	return connect.Errorf(connect.CodeFailedPrecondition,
		"nodes that the backup does not list are running, and the cap does not cover them: %s; "+
			"on each, delete node.json and restart the agent with a new enrol token, or power it off", strings.Join(names, ", "))
}

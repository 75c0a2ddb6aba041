package api

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"

	pb "splay/api/splayv1"
	"splay/internal/base/wait"
	"splay/internal/cluster/state"
)

const (
	// mostNamed is how many forgotten nodes a refusal names.
	mostNamed = 20
	// hailsAtOnce bounds the changes that hails have under way.
	hailsAtOnce = 64
)

// hails has the last call of each node that a restore has forgotten.
type hails struct {
	sync.Mutex
	last     map[state.Former]hail
	settling atomic.Int32
}

type hail struct {
	who  state.Former
	spec state.NodeSpec
	at   time.Time
}

func (h *hails) note(who state.Former, spec state.NodeSpec) {
	h.Lock()
	defer h.Unlock()
	if h.last == nil {
		h.last = map[state.Former]hail{}
	}
	h.last[who] = hail{who, spec, time.Now()}
}

// since returns those that have called since then, in the order of their names.
func (h *hails) since(then time.Time) (calls []hail) {
	h.Lock()
	defer h.Unlock()
	for _, last := range h.last {
		if last.at.After(then) {
			calls = append(calls, last)
		}
	}
	slices.SortFunc(calls, func(a, b hail) int { return strings.Compare(a.spec.Name, b.spec.Name) })
	return calls
}

// Disowns reports whether a node must stop its tasks because a restore has forgotten it, or because it was revoked
// before it checked in. A controller that is out of touch may be left over from an earlier cluster, and says no.
func (s *Server) Disowns(ctx context.Context, who state.Former) bool {
	now, err := s.service.latest(ctx)
	if err != nil || !now.inTouch() {
		return false
	}
	node := now.State.Node(who.Node)
	return now.State.Forgot(who.Node, who.Era) || node != nil && node.Era == who.Era && node.Revoked && node.Unsettled
}

// Hailed takes the call of a disowned node, which has proved its key. If settledIn is this cluster's founding, it runs no task.
func (s *Server) Hailed(ctx context.Context, who state.Former, spec state.NodeSpec, settledIn uint64) {
	now, err := s.service.latest(ctx)
	if err != nil {
		return
	}
	h := &s.service.hails
	if now.State.Forgot(who.Node, who.Era) {
		h.note(who, spec)
	}
	node := now.State.Caller(spec.Name, who)
	if node == nil || !node.Unsettled || settledIn == 0 || settledIn != uint64(now.status.Cluster) || h.settling.Load() >= hailsAtOnce {
		return
	}
	h.settling.Add(1)
	go func() {
		defer h.settling.Add(-1)
		ctx, cancel := context.WithTimeout(ctx, listenFor)
		defer cancel()
		// If this fails, the node says so again with its next hail.
		_, _ = s.service.commit(ctx, state.Command{Enrol: new(node.NodeSpec), Former: who, Settles: true})
	}()
}

// hearForgotten returns the forgotten nodes that call within listenFor.
func (s *service) hearForgotten(ctx context.Context) ([]hail, error) {
	if err := s.takeTicket(ctx); err != nil {
		return nil, err
	}
	began := time.Now()
	if !wait.For(ctx, listenFor) {
		return nil, errNotServing.WithCause(ctx.Err())
	}
	return s.hails.since(began), nil
}

// listForgotten lists the forgotten nodes that are calling, if a hold is about to end. That reserves their floors, and
// keeps the backup's jobs waiting for their tasks. It fails if one of them cannot be listed.
func (s *service) listForgotten(ctx context.Context, force bool, ends func(*state.State) bool) error {
	if force {
		return nil
	}
	v, err := s.read(ctx, pb.Consistency_CONSISTENCY_STRICT)
	if err != nil || !ends(v.State) {
		return err
	}
	calls, err := s.hearForgotten(ctx)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(hailsAtOnce)
	refusals := make([]string, len(calls))
	for i, call := range calls {
		if v.State.Caller(call.spec.Name, call.who) != nil {
			continue
		}
		group.Go(func() error {
			command := state.Command{Enrol: &call.spec, Former: call.who}
			callerOf(ctx).sign(&command)
			result, err := s.prepare(ctx, command)
			if result.Refusal != nil {
				refusals[i] = fmt.Sprintf("%.128q (%s)", call.spec.Name, result.Refusal.Reason)
			}
			return err
		})
	}
	err = group.Wait()
	s.forgetLatest()
	if refusals = slices.DeleteFunc(refusals, func(text string) bool { return text == "" }); err != nil || len(refusals) == 0 {
		return answer(err)
	}
	if more := len(refusals) - mostNamed; more > 0 {
		refusals = append(refusals[:mostNamed], fmt.Sprintf("and %d more", more))
	}
	return connect.Errorf(connect.CodeFailedPrecondition,
		"nodes that the backup does not list are running, and their floors cannot be reserved: %s; "+
			"correct the caps, power the nodes off, or delete their node.json and restart their agents with a new enrol token", strings.Join(refusals, ", "))
}

// stillCalls reports whether a node is listed by its former credential, and calls with it. Its record
// must then neither go nor pass to another machine. An operator ends that by revoking it.
func (s *service) stillCalls(ctx context.Context, node *state.Node) (bool, error) {
	if node == nil || !node.Forgotten() || node.Revoked {
		return false, nil
	}
	calls, err := s.hearForgotten(ctx)
	return slices.ContainsFunc(calls, func(call hail) bool { return call.who == node.Former }), err
}

// keepName refuses a new machine the name of a forgotten node that still calls.
func (s *service) keepName(ctx context.Context, node *state.Node) error {
	calls, err := s.stillCalls(ctx, node)
	if calls {
		return connect.Errorf(connect.CodeFailedPrecondition, "another machine is running as %q, with a credential from before the restore", node.Name)
	}
	return err
}

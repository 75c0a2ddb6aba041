package api

import (
	"cmp"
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
	"splay/internal/base/auth"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/daemon/translate"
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

// since returns those that have called since then.
func (h *hails) since(then time.Time) (calls []hail) {
	h.Lock()
	defer h.Unlock()
	for _, last := range h.last {
		if last.at.After(then) {
			calls = append(calls, last)
		}
	}
	return calls
}

// heardLike reports whether a machine has called that has some node's name and feeder, and no lower a floor.
func (h *hails) heardLike(spec *state.NodeSpec) bool {
	return slices.ContainsFunc(h.since(time.Time{}), func(call hail) bool {
		return call.spec.Name == spec.Name && call.spec.Feeder == spec.Feeder && call.spec.Hardware.NodeFloor() >= spec.Hardware.NodeFloor()
	})
}

// forgottenNode returns as much of a hail as the caller may see.
func (c caller) forgottenNode(call hail) *pb.ForgottenNode {
	m, spec := &pb.ForgottenNode{Node: uint32(call.who.Node), Era: call.who.Era}, &call.spec
	if c.Role == auth.Operator {
		m.Enrolment = &pb.EnrolRequest{
			Name: spec.Name, Feeder: uint32(spec.Feeder), Mode: pb.NodeMode(spec.Mode),
			Hardware: translate.HardwareMessage(spec.Hardware), OutOfService: indexes(spec.OutOfService),
		}
	}
	return m
}

// hailOf undoes forgottenNode.
func hailOf(m *pb.ForgottenNode) hail {
	e := m.GetEnrolment()
	spec := state.NodeSpec{Name: e.GetName(), Feeder: site.FeederID(e.GetFeeder()), Mode: site.Mode(e.GetMode()), Hardware: translate.Hardware(e.GetHardware())}
	for _, accelerator := range e.GetOutOfService() {
		spec.OutOfService |= 1 << accelerator
	}
	return hail{who: state.Former{Node: site.NodeID(m.GetNode()), Era: m.GetEra()}, spec: spec}
}

// Disowns reports whether a node must stop its tasks because a restore has forgotten it, or because it was revoked
// before it checked in. A controller that is out of touch may be left over from an earlier cluster, and says no.
func (s *Server) Disowns(ctx context.Context, who state.Former) bool {
	now, err := s.service.latest(ctx)
	if err != nil || !now.inTouch() {
		return false
	}
	node := now.State.Node(who.Node)
	return now.State.Forgot(who.Node, who.Era) || node != nil && node.HasEra(who.Era) && node.Revoked && node.Unsettled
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

// hearForgotten returns the forgotten nodes that call any controller within [service.listening], in the order of their names.
// It fails unless a majority of the voters say whom they have heard.
func (s *service) hearForgotten(ctx context.Context) ([]hail, error) {
	if err := s.takeTicket(ctx); err != nil {
		return nil, err
	}
	began := time.Now()
	if !wait.For(ctx, s.listening(ctx)) {
		return nil, errNotServing.WithCause(ctx.Err())
	}
	calls := s.hails.since(began)
	now, err := s.latest(ctx)
	if err != nil {
		return nil, err
	}
	members := now.status.Members.Members
	heard, silent := make([][]hail, len(members)), make([]error, len(members))
	ctx, cancel := context.WithTimeout(ctx, forwardPatience)
	defer cancel()
	var asking sync.WaitGroup
	for i, member := range members {
		if member.ID != s.ID {
			asking.Go(func() {
				list, err := forward(ctx, s, member, pb.SplayClient.ListControllers, &pb.ListControllersRequest{Consistency: pb.Consistency_CONSISTENCY_STALE, Forgotten: true})
				heard[i], silent[i] = each(list.GetForgotten(), hailOf), err
			})
		}
	}
	asking.Wait()
	witnesses, voters := 0, len(now.status.Members.Voters())
	for i, member := range members {
		if calls = append(calls, heard[i]...); member.Voter && silent[i] == nil {
			witnesses++
		}
	}
	if witnesses <= voters/2 {
		return nil, connect.Errorf(connect.CodeUnavailable, "cannot tell which nodes are calling: only %d of %d controllers have answered", witnesses, voters)
	}
	slices.SortStableFunc(calls, func(a, b hail) int {
		return cmp.Or(strings.Compare(a.spec.Name, b.spec.Name), cmp.Compare(a.who.Node, b.who.Node), cmp.Compare(a.who.Era, b.who.Era))
	})
	return slices.CompactFunc(calls, func(a, b hail) bool { return a.who == b.who }), nil
}

// A rehearsal makes a change in a copy of the state.
type rehearsal func(trial *state.State) *state.Refusal

// listForgotten lists the forgotten nodes that are calling, if a change is about to end a hold. That reserves their floors, and
// keeps the backup's jobs waiting for their tasks. It lists none if try is refused.
// Nor does it if one of the nodes is, except that force goes ahead without such a node.
func (s *service) listForgotten(ctx context.Context, force bool, ends func(*state.State) bool, try rehearsal) error {
	v, err := s.read(ctx, pb.Consistency_CONSISTENCY_STRICT)
	if err != nil || !ends(v.State) {
		return err
	}
	calls, err := s.hearForgotten(ctx)
	if err != nil && !force {
		return err
	}
	calls = slices.DeleteFunc(calls, func(call hail) bool { return v.State.Caller(call.spec.Name, call.who) != nil })
	if calls, err = s.rehearse(ctx, calls, force, try); err != nil || len(calls) == 0 {
		return err
	}
	var group errgroup.Group
	group.SetLimit(hailsAtOnce)
	refusals := make([]*state.Refusal, len(calls))
	for i, call := range calls {
		group.Go(func() error {
			command := call.listing()
			callerOf(ctx).sign(&command)
			result, err := s.prepare(ctx, command)
			refusals[i] = result.Refusal
			return err
		})
	}
	err = group.Wait()
	if s.forgetLatest(); err != nil {
		return answer(err)
	}
	return unlisted(calls, refusals, nil)
}

func (h hail) listing() state.Command { return state.Command{Enrol: &h.spec, Former: h.who} }

// rehearse lists the nodes and makes the change in a copy of the state. It returns the nodes that are listed there, or all that
// is refused, so that an operator who forces the change knows what that passes over.
func (s *service) rehearse(ctx context.Context, calls []hail, force bool, try rehearsal) (listed []hail, _ error) {
	if _, err := s.read(ctx, pb.Consistency_CONSISTENCY_STRICT); err != nil {
		return nil, err
	}
	trial, err := look(ctx, s, func(_ mono.Time, c *controller.Controller) *state.State { return c.State().Clone() })
	if err != nil {
		return nil, err
	}
	refusals := make([]*state.Refusal, len(calls))
	for i, call := range calls {
		if refusals[i] = refusalOf(trial, call.listing()); refusals[i] == nil {
			listed = append(listed, call)
		}
	}
	refusal := try(trial)
	if err := unlisted(calls, refusals, refusal); err != nil && !force {
		return nil, err
	}
	_, err = outcome(state.Result{Refusal: refusal}, nil)
	return listed, err
}

func refusalOf(trial *state.State, command state.Command) *state.Refusal {
	result, _ := trial.Apply(&command)
	return result.Refusal
}

// unlisted returns an error that names the nodes whose listing was refused, if there are any. It adds what else is refused.
func unlisted(calls []hail, results []*state.Refusal, also *state.Refusal) error {
	var refusals []string
	for i, refusal := range results {
		if refusal != nil {
			refusals = append(refusals, fmt.Sprintf("%.128q (%s)", calls[i].spec.Name, refusal.Reason))
		}
	}
	if len(refusals) == 0 {
		return nil
	}
	if more := len(refusals) - mostNamed; more > 0 {
		refusals = append(refusals[:mostNamed], fmt.Sprintf("and %d more", more))
	}
	var besides string
	if also != nil {
		besides = "; besides, " + also.Reason
	}
	return connect.Errorf(connect.CodeFailedPrecondition,
		"nodes that the backup does not list are running, and their floors cannot be reserved: %s; "+
			"correct the caps, power the nodes off, or stop their agents, delete their node.json and start them with a new enrol token%s", strings.Join(refusals, ", "), besides)
}

// stillCalls reports whether a node that the backup lacks calls with its former credential. Its record must then neither
// go nor pass to another machine. An operator ends that by revoking it. One that only the wiring lists is known by its name.
func (s *service) stillCalls(ctx context.Context, node *state.Node) (bool, error) {
	if node == nil || !node.Forgotten() && !node.Absent || node.Revoked {
		return false, nil
	}
	calls, err := s.hearForgotten(ctx)
	return slices.ContainsFunc(calls, func(call hail) bool {
		return call.who == node.Former || node.Absent && call.spec.Name == node.Name
	}), err
}

// keepName refuses a new machine the name of a forgotten node that still calls.
func (s *service) keepName(ctx context.Context, node *state.Node) error {
	calls, err := s.stillCalls(ctx, node)
	if calls {
		return connect.Errorf(connect.CodeFailedPrecondition, "another machine is running as %q, with a credential from before the restore", node.Name)
	}
	return err
}

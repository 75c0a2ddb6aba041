package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
)

const (
	// readPatience is how long a read waits for a majority. It outlasts an election.
	readPatience = time.Second
	// recentFor is how long one look at the controller serves to check tokens and to wait on.
	recentFor = 50 * time.Millisecond
)

var errNotServing = connect.NewError(connect.CodeUnavailable, "this controller is overloaded or stopping")

// look returns what see finds on the controller's goroutine.
func look[T any](ctx context.Context, s *service, see func(mono.Time, *controller.Controller) T) (T, error) {
	var found T
	resume, err := s.onLoop(ctx, func(now mono.Time, c *controller.Controller) { found = see(now, c) })
	resume()
	if err != nil {
		return found, errNotServing.WithCause(err)
	}
	return found, nil
}

// await begins something on the controller's goroutine, and waits for it to call
// done. If ctx ends between the two, the error is [controller.ErrUnknown].
func await[T any](ctx context.Context, s *service, begin func(now mono.Time, c *controller.Controller, done func(T, error))) (T, error) {
	var (
		zero, result T
		failure      error
		finished     = make(chan struct{})
	)
	resume, err := s.onLoop(ctx, func(now mono.Time, c *controller.Controller) {
		if ctx.Err() != nil { // the caller left while this was queued
			failure = controller.ErrBusy
			close(finished)
			return
		}
		begin(now, c, func(value T, err error) { result, failure = value, err; close(finished) })
	})
	defer resume()
	if err != nil {
		return zero, errNotServing.WithCause(err)
	}
	select {
	case <-finished:
		return result, failure
	case <-ctx.Done():
		return zero, controller.ErrUnknown
	}
}

// propose carries out a command in the caller's name.
func (s *service) propose(ctx context.Context, command state.Command) (state.Result, error) {
	callerOf(ctx).sign(&command)
	if refusal := command.Check(); refusal != nil {
		return state.Result{}, answer(refusal)
	}
	leave, err := awaitRoomInLog(ctx, &command)
	if err != nil {
		return state.Result{}, err
	}
	defer leave()
	ordered, err := s.needsTicket(ctx, &command)
	if err != nil {
		return state.Result{}, err
	}
	if ordered {
		return outcome(s.commitInTurn(ctx, command))
	}
	return outcome(s.commit(ctx, command))
}

func (s *service) commit(ctx context.Context, command state.Command) (state.Result, error) {
	return await(ctx, s, func(now mono.Time, c *controller.Controller, done func(state.Result, error)) {
		c.Propose(now, &command, done)
	})
}

// outcome makes an error of a command's refusal.
func outcome(result state.Result, err error) (state.Result, error) {
	if err == nil && result.Refusal != nil {
		err = result.Refusal
	}
	return result, answer(err)
}

// answer gives the outcome of a change its code.
func answer(err error) error {
	code := connect.CodeFailedPrecondition
	if refusal, ok := errors.AsType[*state.Refusal](err); ok {
		code = refusalCodes[refusal.Code]
	}
	_, coded := errors.AsType[*connect.Error](err)
	switch {
	case err == nil || coded:
		return err
	case errors.Is(err, controller.ErrUnknown):
		code = connect.CodeUnknown
	case errors.Is(err, controller.ErrUnavailable) || errors.Is(err, controller.ErrOutdated):
		code = connect.CodeUnavailable
	case errors.Is(err, controller.ErrBusy):
		code = connect.CodeResourceExhausted
	}
	return connect.NewError(code, err.Error()).WithCause(err)
}

// blameDisk gives the likely cause of a call's finding no majority, if this controller cannot write. Controllers
// with full disks elect no leader, although they all reach each other.
func (s *service) blameDisk(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		err := next(ctx, spec, stream)
		if !errors.Is(err, controller.ErrUnavailable) {
			return err
		}
		now, lookErr := s.latest(ctx)
		if lookErr != nil || now.status.Disk == nil {
			return err
		}
		return connect.Errorf(connect.CodeUnavailable, "controller %d cannot write to its disk, and reaches no majority that can: %v", s.ID, now.status.Disk)
	}
}

var refusalCodes = map[state.Code]connect.Code{
	state.Invalid:   connect.CodeInvalidArgument,
	state.NeverFits: connect.CodeFailedPrecondition,
	state.NotFound:  connect.CodeNotFound,
	state.Conflict:  connect.CodeFailedPrecondition,
	state.Forbidden: connect.CodePermissionDenied,
	state.Full:      connect.CodeResourceExhausted,
}

func invalid(format string, args ...any) error {
	return connect.Errorf(connect.CodeInvalidArgument, format, args...)
}

// view is the replicated state, and what may be said of its freshness.
type view struct {
	controller.View
	freshness *pb.Freshness
	// asked reports that the caller chose a stale answer.
	asked bool
}

// mayMissRevocation reports whether the view is too old to say that a token stands, and so to show what is private to a job.
func (v view) mayMissRevocation() bool { return v.Stale && v.Age >= controller.InTouch }

// read returns the state as fresh as the caller wants it. A controller that has not caught
// up since it started refuses: its disk may be empty or old, so nothing bounds its errors.
func (s *service) read(ctx context.Context, consistency pb.Consistency) (view, error) {
	v, err := s.readAnyAge(ctx, consistency)
	if err == nil && !v.Ready {
		return view{}, s.notCaughtUp(ctx)
	}
	return v, err
}

func (s *service) status(ctx context.Context) (controller.Status, error) {
	return look(ctx, s, func(now mono.Time, c *controller.Controller) controller.Status { return c.Status(now) })
}

// notCaughtUp is the refusal of a controller that has not caught up since it started.
func (s *service) notCaughtUp(ctx context.Context) error {
	status, err := s.status(ctx)
	if err != nil {
		return err
	}
	return connect.NewError(connect.CodeUnavailable, notCaughtUpPrefix(s.ID)+cmp.Or(status.Problem(), "has only just caught up"))
}

func notCaughtUpPrefix(id site.ControllerID) string { return fmt.Sprintf("controller %d ", id) }

// readAnyAge is read for the few calls that even such a controller answers.
func (s *service) readAnyAge(ctx context.Context, consistency pb.Consistency) (view, error) {
	if consistency == pb.Consistency_CONSISTENCY_STALE {
		v, err := s.stale(ctx, "a stale answer was asked for")
		v.asked = true
		return v, err
	}
	patient, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	node := callerOf(ctx).Node
	fresh, err := await(patient, s, func(now mono.Time, c *controller.Controller, done func(controller.View, error)) {
		if node == 0 {
			c.Read(now, done)
		} else {
			c.ReadFor(now, node, done)
		}
	})
	if err == nil {
		v := view{View: fresh, freshness: &pb.Freshness{Controller: uint32(s.ID), SiteTime: date(fresh.At)}}
		who := callerOf(ctx)
		err = standing(who.Claims, fresh.State)
		if err == nil && fresh.InDoubt && who.showsReads {
			return doubted(v, consistency)
		}
		return v, err
	}
	if errors.Is(err, controller.ErrUnknown) {
		err = controller.ErrUnavailable
	}
	if consistency == pb.Consistency_CONSISTENCY_STRICT {
		if now, lookErr := s.latest(ctx); lookErr == nil && !now.Ready {
			return view{}, s.notCaughtUp(ctx)
		}
		return view{}, answer(err)
	}
	v, err := s.stale(ctx, err.Error())
	v.freshness.CutOff = true
	return v, err
}

func (s *service) stale(ctx context.Context, reason string) (view, error) {
	v, err := look(ctx, s, func(now mono.Time, c *controller.Controller) controller.View { return c.Stale(now) })
	freshness := &pb.Freshness{Stale: true, Reason: reason, Controller: uint32(s.ID), SiteTime: date(v.At)}
	if v.Ready && !v.InDoubt {
		freshness.AgeS = new(v.Age.Seconds())
	}
	return view{View: v, freshness: freshness}, err
}

// missing is the error for something that the view does not hold. A stale view
// cannot show that it does not exist.
func (v view) missing(format string, args ...any) error {
	what := fmt.Sprintf(format, args...)
	switch {
	case v.asked:
		return connect.Errorf(connect.CodeNotFound, "controller %d, whose state may be stale, knows no %s", v.freshness.GetController(), what)
	case v.InDoubt:
		return connect.Errorf(connect.CodeUnavailable, "cannot tell whether there is a %s: %v", what, controller.ErrInDoubt)
	case v.Stale:
		return connect.Errorf(connect.CodeUnavailable, "cannot tell whether there is a %s: %s", what, v.freshness.GetReason())
	}
	return connect.Errorf(connect.CodeNotFound, "there is no %s", what)
}

// recent is a look at the controller that many calls share.
type recent struct {
	sync.Mutex
	snapshot snapshot
}

type snapshot struct {
	controller.View
	status controller.Status
	taken  time.Time
}

func (s snapshot) inTouch() bool { return s.Ready && s.Age < controller.InTouch }

// latest returns the controller as it was at most recentFor ago.
func (s *service) latest(ctx context.Context) (snapshot, error) {
	s.recent.Lock()
	defer s.recent.Unlock()
	if time.Since(s.recent.snapshot.taken) > recentFor {
		// It keeps its turn, since a reader that has the next might wait for this lock.
		next, err := look(withTask(ctx, nil), s, func(now mono.Time, c *controller.Controller) snapshot {
			return snapshot{c.Stale(now), c.Status(now), time.Now()}
		})
		if err != nil {
			return snapshot{}, err
		}
		s.recent.snapshot = next
	}
	return s.recent.snapshot, nil
}

// forgetLatest makes a change that was just applied show in the next latest.
func (s *service) forgetLatest() {
	s.recent.Lock()
	defer s.recent.Unlock()
	s.recent.snapshot.taken = time.Time{}
}

package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	pb "splay/api/splayv1"
)

const (
	// hedgeAfter is how long a controller may be silent before the next is asked
	// too. A frozen or isolated one then costs this much, not a timeout.
	hedgeAfter = 250 * time.Millisecond
	// After a round in which every controller failed, the client pauses.
	firstPause = 20 * time.Millisecond
	lastPause  = 250 * time.Millisecond
	// grace is long enough for a controller with no majority to say so.
	grace = 1500 * time.Millisecond
	// listening is long enough for a controller to find out which nodes are silent, or whether a history has been copied.
	listening = 5 * time.Second
	// hopeFor is how long a cut-off controller's answer is held back in hope of a fresh one.
	hopeFor = time.Second
	// defaultWait is how long a controller waits for a job if the request does not say.
	defaultWait = 20 * time.Second
	// bearer begins the header that carries the token.
	bearer = "Bearer "
)

// patience returns how long one controller gets to itself, and whether the call
// may be sent again after it may have arrived.
func (p *pool) patience(procedure string, request any) (wait time.Duration, repeatable bool) {
	switch procedure {
	case pb.SplayStepDownProcedure, pb.SplayLockProcedure, pb.SplayStallProcedure:
		return time.Hour, false
	case pb.SplayFinishSignInProcedure: // a provider takes a second use of a code for a theft
		return time.Hour, false
	case pb.SplayBeginSignInProcedure, pb.SplaySetProviderProcedure: // they wait for the provider
		return 3 * time.Second, true
	case pb.SplayAddControllerProcedure, pb.SplayRemoveControllerProcedure, pb.SplayRemoveNodeProcedure, pb.SplaySetCapProcedure:
		return time.Second, true
	case pb.SplaySetOutageCapProcedure, pb.SplayDeclareOffProcedure, pb.SplayUnlockNodeProcedure, pb.SplaySetLimitProcedure:
		return time.Second, true
	case pb.SplaySetWiringProcedure: // it may be large, and it takes two seconds to come into force
		return 3 * time.Second, true
	case pb.SplayListGrantsProcedure, pb.SplayReadLogsProcedure, pb.SplayCreateTokenProcedure:
		return 3 * p.hedge, true
	case pb.SplayWaitJobProcedure, pb.SplayAwaitReleaseProcedure:
		return waitOf(request) + 2*time.Second, true
	}
	return p.hedge, true
}

// graceOf returns how long the last attempts at a change may take.
func graceOf(procedure string) time.Duration {
	switch procedure {
	case pb.SplayRemoveNodeProcedure, pb.SplayDeclareOffProcedure, pb.SplayConfirmCapProcedure, pb.SplayReleaseQueueProcedure,
		pb.SplayRemoveControllerProcedure, pb.SplayAddControllerProcedure:
		return grace + listening
	}
	return grace
}

// waitOf returns how long a request asks the controller to wait.
func waitOf(request any) time.Duration {
	wait, waits := request.(interface{ GetTimeoutS() float64 })
	if !waits {
		return 0
	}
	if _, forJob := request.(*pb.WaitJobRequest); forJob && wait.GetTimeoutS() == 0 {
		return defaultWait
	}
	return pb.Duration(wait.GetTimeoutS())
}

// attempt is one try at one controller.
type attempt struct {
	index    int
	ticket   string
	sent     atomic.Bool // it got a connection, so the controller may have the request
	response proto.Message
	failure  *Error
	cutOff   bool // it failed only in that its response is a cut-off controller's
}

// call tries the controllers in turn, at most one attempt at each at a time,
// until one succeeds or refuses for good, or the time is up. Each attempt carries the ticket, unless that is empty.
func (p *pool) call(ctx context.Context, spec connect.Spec, request any, response proto.Message, ticket string, timeout time.Duration) error {
	var (
		endpoints        = *p.endpoints.Load()
		wait, repeatable = p.patience(spec.Procedure, request)
		running          = make([]*attempt, len(endpoints))
		finished         = make(chan *attempt, len(endpoints))
		next             = int(p.preferred.Load()) % len(endpoints)
		history          = newHistory(spec, len(endpoints))
		pause            = firstPause
		began            = time.Now().Add(timeout - p.config.Timeout) // drawing a ticket may have taken some of the time
	)
	caller := ctx
	trying, stopTrying := context.WithTimeout(ctx, timeout+waitOf(request))
	defer stopTrying()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	launch := func() {
		for range endpoints {
			index := next
			if next = (next + 1) % len(endpoints); running[index] == nil {
				a := &attempt{index: index, ticket: ticket, response: response.ProtoReflect().New().Interface()}
				running[index] = a
				go func() { p.try(ctx, endpoints[index], spec, aged(request, time.Since(began)), a); finished <- a }()
				return
			}
		}
	}
	launch()
	timer := time.NewTimer(wait)
	defer timer.Stop()
	for trying.Err() == nil {
		select {
		case <-trying.Done():
		case <-timer.C:
			launch()
			timer.Reset(wait)
		case a := <-finished:
			if running[a.index] = nil; a.failure == nil {
				return p.accept(original(a, running, finished), response)
			}
			if a.failure.drawn() { // then every controller asks for a ticket, so no attempt so far can take effect
				p.preferred.Store(int64(a.index))
				return a.failure
			}
			if a.cutOff && history.stale == nil {
				time.AfterFunc(hopeFor, stopTrying)
			}
			history.add(a)
			switch {
			case !Temporary(a.failure) || a.failure.overtaken() || a.failure.Unknown && !repeatable || history.astray(),
				spec.Procedure == pb.SplayFinishSignInProcedure && history.failures >= len(endpoints), // the provider sets the pace of polls
				history.stale != nil && history.failures >= len(endpoints) && !slices.ContainsFunc(running, underWay):
				stopTrying()
			case history.failures%len(endpoints) != 0 && a.failure.Code != connect.CodeResourceExhausted:
				timer.Reset(0)
			default:
				timer.Reset(pause/2 + rand.N(pause/2))
				pause = min(2*pause, lastPause)
			}
		}
	}
	// Hanging up on a change would leave it in doubt, so its last attempts may finish.
	timer.Reset(0)
	if history.changes && !history.unknown {
		timer.Reset(graceOf(spec.Procedure))
	}
	for slices.ContainsFunc(running, underWay) {
		select {
		case <-timer.C:
			cancel()
		case a := <-finished:
			if running[a.index] = nil; a.failure == nil {
				return p.accept(a, response)
			}
			history.add(a)
		}
	}
	if Temporary(history.best) { // the next call begins with one that this may not have reached
		p.preferred.Store(int64(next))
	}
	if history.stale != nil && Temporary(history.best) {
		proto.Merge(response, history.stale)
		return nil
	}
	return history.verdictFor(caller)
}

// original returns the attempt that made a change, given one that has succeeded. If that is
// called a duplicate, it may be a duplicate only of another attempt that is still under way.
func original(a *attempt, running []*attempt, finished <-chan *attempt) *attempt {
	duplicate := func(a *attempt) bool {
		answer, says := a.response.(interface{ GetDuplicate() bool })
		return says && answer.GetDuplicate()
	}
	for patience := time.After(hopeFor); duplicate(a) && slices.ContainsFunc(running, underWay); {
		select {
		case <-patience:
			return a
		case other := <-finished:
			running[other.index] = nil
			if other.failure == nil {
				a = other
			}
		}
	}
	return a
}

func underWay(a *attempt) bool { return a != nil }

func (p *pool) accept(a *attempt, response proto.Message) error {
	p.preferred.Store(int64(a.index))
	proto.Merge(response, a.response)
	return nil
}

func (p *pool) try(ctx context.Context, to endpoint, spec connect.Spec, request any, a *attempt) {
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { a.sent.Store(true) }})
	ctx, info := p.authorize(ctx)
	if a.ticket != "" {
		info.RequestHeader().Set(pb.TicketHeader, a.ticket)
	}
	strict := needsUpgrade(request)
	if strict {
		to.Client = to.strict
	}
	if err := to.CallUnary(ctx, spec, request, a.response); err != nil {
		if a.failure = classify(err, to.address, info, a.sent.Load()); strict {
			a.failure.awaitUpgrade(to.address)
		}
		if a.failure.Code == connect.CodeUnauthenticated && p.follower.replaced(p, info.RequestHeader().Get("Authorization")) {
			a.failure.Code = connect.CodeUnavailable
		}
	} else if f := pb.FreshnessOf(a.response); f.GetCutOff() {
		a.failure, a.cutOff = &Error{Code: connect.CodeUnavailable, Message: f.GetReason(), answered: true}, true
	}
}

func (p *pool) authorize(ctx context.Context) (context.Context, *connect.CallInfo) {
	p.follower.follow(p)
	ctx, info := connect.NewClientContext(ctx)
	info.RequestHeader().Set("Authorization", bearer+p.trust.Load().token)
	return ctx, info
}

func classify(err error, address string, info *connect.CallInfo, sent bool) *Error {
	code, message := pb.Status(err)
	if _, wrong := errors.AsType[*tls.CertificateVerificationError](err); wrong {
		return &Error{Code: connect.CodeUnavailable, untrusted: true,
			Message: address + " is not a controller of the cluster that the CA file belongs to, or that file is older than the cluster's key"}
	}
	answered := info.ResponseHeader().Has(pb.ControllerHeader) && fromServer(err)
	if code == connect.CodeUnimplemented {
		message += "; " + address + " may not have been upgraded yet"
	}
	switch {
	case answered && pb.Refusal(code):
		return &Error{Code: code, Message: message, answered: true, ticket: info.ResponseHeader().Get(pb.TicketHeader)}
	case errors.Is(err, context.Canceled):
		message = "no answer in time"
	}
	return &Error{Code: connect.CodeUnavailable, Message: address + ": " + message, Unknown: sent, answered: answered}
}

// fromServer tells an error that was read off the wire from one met while reading.
func fromServer(err error) bool {
	failure, ok := errors.AsType[*connect.Error](err)
	return ok && failure.Unwrap() == nil
}

// history is what a call's failed attempts add up to.
type history struct {
	changes   bool // the call is not a read
	failures  int
	untrusted []bool // by controller: its certificate is not the cluster's
	unknown   bool
	best      *Error        // the failure that says most
	stale     proto.Message // the youngest answer of a cut-off controller
}

func newHistory(spec connect.Spec, controllers int) *history {
	return &history{changes: spec.IdempotencyLevel != connect.IdempotencyNoSideEffects, untrusted: make([]bool, controllers)}
}

func (h *history) add(a *attempt) {
	if a.cutOff && (h.stale == nil || ageOf(a.response) < ageOf(h.stale)) {
		h.stale = a.response
	}
	failure := a.failure
	h.failures++
	h.unknown = h.unknown || failure.Unknown
	h.untrusted[a.index] = failure.untrusted
	if h.best == nil || failure.weight() >= h.best.weight() {
		h.best = failure
	}
}

// astray reports whether every address is another cluster's, which no retry mends.
func (h *history) astray() bool { return !slices.Contains(h.untrusted, false) }

func ageOf(response proto.Message) float64 {
	if age := pb.FreshnessOf(response).AgeS; age != nil {
		return *age
	}
	return math.Inf(1)
}

// verdict is the error of a call whose attempts have all failed.
func (h *history) verdict() *Error {
	verdict := *h.best
	if h.astray() {
		verdict.Code = connect.CodeUnauthenticated
	}
	if !verdict.answered && !verdict.untrusted {
		verdict.Message = fmt.Sprintf("no controller answered (%s)", verdict.Message)
	}
	// A later refusal does not undo an earlier attempt, unless no controller could
	// ever have taken the request.
	verdict.Unknown = h.changes && h.unknown && verdict.Code != connect.CodeInvalidArgument && !verdict.drawn()
	return &verdict
}

// verdictFor is [history.verdict], but blames no controller for a call that its caller has cancelled.
// A change keeps what a controller has said of it.
func (h *history) verdictFor(caller context.Context) *Error {
	verdict := h.verdict()
	if (!h.changes || !verdict.answered) && Temporary(verdict) && errors.Is(caller.Err(), context.Canceled) {
		verdict.Message = context.Canceled.Error()
	}
	return verdict
}

package faults

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/cluster/controller"
	"splay/internal/daemon/api"
)

// The search for passed limits asks the product's own API servers, so "in force" and "met" are the words that an
// operator would get. Those servers need goroutines and a clock. They run in a synctest bubble whose time is the
// World's, and are called with no socket.
//
// A seed must still replay. So each actor owns a few nanoseconds of every millisecond, its slot, and touches the World
// only then. A bubble's time passes only when all else waits, so no two actors ever run at once.

type slotKey struct{}

// slotWidth has a nanosecond for an actor, and one for each controller that its call is passed on to.
const slotWidth = 4

func awaitSlot(ctx context.Context) {
	slot, _ := ctx.Value(slotKey{}).(time.Duration)
	time.Sleep((slot - time.Duration(time.Now().UnixNano())%ms + ms) % ms)
}

// actor is an operator or a node's daemon, doing one thing after another.
type actor struct {
	*hall
	ctx context.Context //nolint:containedctx // it has the actor's slot
}

// errOver unwinds an actor whose trial has ended.
var errOver = errors.New("the trial is over")

func (h *hall) spawn(act func(actor)) {
	h.slots++
	a := actor{h, context.WithValue(h.lifetime, slotKey{}, h.slots*slotWidth)}
	h.actors.Go(func() {
		defer func() {
			if cause := recover(); cause != nil && cause != any(errOver) {
				panic(fmt.Sprintf("seed %d: %v", h.seed, cause))
			}
		}()
		a.sleep(ms)
		act(a)
	})
}

func (a actor) sleep(span time.Duration) {
	wait.For(a.ctx, span.Truncate(ms))
	if awaitSlot(a.ctx); a.ctx.Err() != nil {
		panic(errOver)
	}
}

// keyring is made once, since that takes longer than a trial.
var keyring = sync.OnceValue(func() (identities [hallControllers + 1]*auth.Identity) {
	cluster := must(auth.New())
	for id := 1; id <= hallControllers; id++ {
		identities[id] = must(cluster.Controller(site.ControllerID(id)))
	}
	return identities
})

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var errNoAnswer = errors.New("the controller does not answer")

// desk is an API server of one controller. It serves one call at a time, since a bubble's time stands still while a goroutine waits for a mutex.
type desk struct {
	*api.Server
	hall     *hall
	id       site.ControllerID
	process  *controller.Controller
	freeFrom time.Duration
}

// Do implements api.Backend.
func (d *desk) Do(ctx context.Context, step func(mono.Time, *controller.Controller)) error {
	awaitSlot(ctx)
	h := d.hall
	h.visiting.Lock()
	defer h.visiting.Unlock()
	if h.Controller(d.id) != d.process || !h.Visit(d.id, step) {
		return errNoAnswer
	}
	return nil
}

func (h *hall) freeDesk(id site.ControllerID) *desk {
	i := slices.IndexFunc(h.desks, func(d *desk) bool { return d.id == id && d.freeFrom <= h.Now() })
	if i < 0 {
		d := &desk{hall: h, id: id}
		d.Server = api.New(api.Config{ID: id, Identity: keyring()[id], Backend: d, Peers: h})
		i, h.desks = len(h.desks), append(h.desks, d)
	}
	d := h.desks[i]
	d.process, d.freeFrom = h.Controller(id), never
	return d
}

func addressOf(id site.ControllerID) string { return fmt.Sprintf("%d.invalid:1", id) }

// RoundTrip implements http.RoundTripper, for the actors and for the servers' calls to each other.
func (h *hall) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Host == "" {
		return nil, errNoAnswer
	}
	id := site.ControllerID(request.URL.Host[0] - '0')
	slot, _ := request.Context().Value(slotKey{}).(time.Duration)
	ctx, hangUp := context.WithCancel(context.WithValue(context.Background(), slotKey{}, slot.Truncate(slotWidth)+time.Duration(id)))
	defer hangUp()
	defer context.AfterFunc(request.Context(), hangUp)()
	defer awaitSlot(request.Context())
	if awaitSlot(ctx); h.Controller(id) == nil {
		return nil, errNoAnswer
	}
	d, answer := h.freeDesk(id), httptest.NewRecorder()
	go func() {
		for wait.For(ctx, 700*ms) {
			h.hail(ctx, d)
		}
	}()
	d.ServeHTTP(answer, request.WithContext(ctx))
	awaitSlot(ctx)
	if d.freeFrom = h.Now() + 200*ms; h.Controller(id) != d.process {
		return nil, errNoAnswer
	}
	return answer.Result(), nil
}

// ask makes an operator's call.
func ask[Q, R any](a actor, call func(pb.SplayClient, context.Context, Q) (R, error), request Q) (R, error) {
	return askAs(a, auth.Founder, call, request)
}

// askAs makes a call at some controller that is running, and again with the ticket if it is given one.
func askAs[Q, R any](a actor, who auth.Claims, call func(pb.SplayClient, context.Context, Q) (R, error), request Q) (R, error) {
	id := site.ControllerID(1 + a.random.IntN(hallControllers))
	if a.Controller(id) == nil || a.random.IntN(4) > 0 {
		id = a.Leader()
	}
	client := pb.NewSplayClient(connect.NewClient(connecthttp.NewTransport(&http.Client{Transport: a.hall}, "https://"+addressOf(id), connecthttp.WithCompressors())))
	patient, cancel := context.WithTimeout(a.ctx, 9*time.Second)
	defer cancel()
	for ticket := pb.NewTicket; ; {
		ctx, info := connect.NewClientContext(patient)
		info.RequestHeader().Set("Authorization", "Bearer "+keyring()[1].Cluster.Sign(who))
		info.RequestHeader().Set(pb.TicketHeader, ticket)
		response, err := call(client, ctx, request)
		a.sleep(0)
		drawn := info.ResponseHeader().Get(pb.TicketHeader)
		if err == nil || ticket != pb.NewTicket || drawn == "" || drawn == pb.Overtaken {
			return response, err
		}
		ticket = drawn
	}
}

// refused reports whether a call has surely changed nothing, and would fare no better at once.
func refused(err error) bool {
	return slices.Contains([]connect.Code{connect.CodeFailedPrecondition, connect.CodeNotFound, connect.CodeUnauthenticated, connect.CodeInvalidArgument}, connect.CodeOf(err))
}

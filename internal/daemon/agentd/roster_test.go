package agentd

import (
	"context"
	"errors"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/daemon/clock"
	"splay/internal/daemon/datagram"
	"splay/internal/daemon/loop"
)

type idleMachine struct{}

func (idleMachine) Next() mono.Time { return mono.Never }
func (idleMachine) Tick(mono.Time)  {}

// nameServer gives every name one port, or takes 2 s to fail while that is 0.
type nameServer struct{ port, asked atomic.Uint32 }

func (s *nameServer) lookUp(context.Context, string) (netip.AddrPort, error) {
	s.asked.Add(1)
	if port := s.port.Load(); port != 0 {
		return netip.AddrPortFrom(netip.IPv6Loopback(), uint16(port)), nil
	}
	time.Sleep(2 * time.Second)
	return netip.AddrPort{}, errors.New("no answer")
}

func TestANodeFindsItsControllersByName(t *testing.T) {
	for name, c := range map[string]struct {
		expiry                  mono.Time
		first, then, want, asks uint32
		after                   time.Duration
	}{
		"it keeps its first addresses through an outage": {mono.Never, 7, 0, 7, 6, 40 * time.Second},
		"with a lease it asks seldom":                    {mono.Never, 7, 8, 7, 3, 29 * time.Second},
		"with a lease it follows a name in the end":      {mono.Never, 7, 8, 8, 6, 31 * time.Second},
		"it began in an outage":                          {0, 0, 7, 7, 6, 6 * time.Second},
		"it has no lease, and the names have moved":      {0, 7, 8, 8, 6, 6 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			var names nameServer
			roster := datagram.Roster{Addresses: map[site.ControllerID]string{1: "a:1", 2: "b:1", 3: "c:1"}}
			n := &node{lookUp: names.lookUp, inbox: loop.New(clock.Clock{}, inboxSize, inboxSize)}
			n.config.Controllers = []site.ControllerID{1, 2, 3}
			n.expiry.Store(int64(c.expiry))
			names.port.Store(c.first)
			n.addresses = n.resolve(t.Context(), roster, nil)
			names.port.Store(c.then)

			ctx, cancel := context.WithTimeout(t.Context(), c.after)
			defer cancel()
			go func(first addressBook) { _ = n.follow(ctx, roster, first, nil) }(n.addresses)
			n.inbox.Run(ctx, idleMachine{}, 1)
			if got := uint32(n.addresses[2].Port()); got != c.want || names.asked.Load() != c.asks {
				t.Errorf("%s: port %d after %d lookups; want %d after %d", name, got, names.asked.Load(), c.want, c.asks)
			}
		})
	}
}

func TestANodeSoonHailsANameThatAtFirstDidNotResolve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var names nameServer
		var known atomic.Pointer[[]string]
		known.Store(&[]string{"a:1"})
		n := &node{lookUp: names.lookUp, inbox: loop.New(clock.Clock{}, inboxSize, 1)} // which never runs, so one hail fills it
		time.AfterFunc(2*time.Second, func() { names.port.Store(7) })
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		n.hail(ctx, datagram.HailBody{Name: "n1"}, new(atomic.Uint64), &known)
		if n.inbox.Offer(nil) {
			t.Error("it was not hailed")
		}
	})
}

package agentd

import (
	"context"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"splay/internal/daemon/clock"
	"splay/internal/daemon/datagram"
	"splay/internal/daemon/loop"
)

// A restored controller listens only for a moment, and may be at any one of the addresses.
func TestAnUnservedNodeHailsEveryAddressAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var addresses []string
		for port := range uint16(6) {
			addresses = append(addresses, netip.AddrPortFrom(netip.IPv6Loopback(), 1+2*port).String())
		}
		var known atomic.Pointer[[]string]
		known.Store(&addresses)
		n := &node{lookUp: datagram.Resolve, inbox: loop.New(clock.Clock{}, inboxSize, inboxSize)} // which never runs, so nothing is sent
		ctx, cancel := context.WithTimeout(t.Context(), hailEvery+time.Millisecond)
		defer cancel()
		n.hail(ctx, datagram.HailBody{Name: "n1"}, new(atomic.Uint64), &known)
		hails := inboxSize
		for n.inbox.Offer(nil) {
			hails--
		}
		if hails != len(addresses) {
			t.Errorf("%d of %d addresses were hailed", hails, len(addresses))
		}
	})
}

// The nodes of a standing site would otherwise swamp the controllers whenever an allocator is slow.
func TestAnUnservedNodeOfAStandingSiteHailsTheAddressesInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var addresses []string
		for port := range uint16(7) {
			addresses = append(addresses, netip.AddrPortFrom(netip.IPv6Loopback(), 1+2*port).String())
		}
		var known atomic.Pointer[[]string]
		known.Store(&addresses)
		n := &node{lookUp: datagram.Resolve, inbox: loop.New(clock.Clock{}, inboxSize, inboxSize)} // which never runs, so nothing is sent
		n.hailing.rests.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), hailTurns*hailEvery+time.Millisecond)
		defer cancel()
		n.hail(ctx, datagram.HailBody{Name: "n1"}, new(atomic.Uint64), &known)
		hails := inboxSize
		for n.inbox.Offer(nil) {
			hails--
		}
		if hails != len(addresses) {
			t.Errorf("%d hails went to %d addresses in one round", hails, len(addresses))
		}
	})
}

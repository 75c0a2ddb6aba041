package api

import (
	"context"
	"net/netip"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/cluster/signin"
)

// anonymous are the calls that need no token.
var anonymous = []string{pb.SplayGetIssuerProcedure, pb.SplayBeginSignInProcedure, pb.SplayFinishSignInProcedure}

// stranger is who makes them. Such callers have a pool of their own at the gate, and an account for each source.
var stranger = auth.Claims{Name: signin.Actor, Direct: true}

// strangersPerSecond bounds what callers with no token can make a controller ask of the provider.
// It serves 500 people who are signing in at once.
const strangersPerSecond = 100

// admitStranger is admit for the calls that need no token.
func (s *service) admitStranger(ctx context.Context, next connect.ServerFunc, spec connect.Spec, stream connect.ServerStream) error {
	info, _ := connect.CallInfoForServerContext(ctx)
	pass, err := s.gate.enter(auth.Claims{Role: stranger.Role, Name: sourceOf(info.PeerAddr)}, managing)
	if err != nil {
		return err
	}
	defer pass.leave()
	if err := s.awaitStrangersTurn(ctx, pass); err != nil {
		return exhausted("this controller is busy with other sign-ins")
	}
	ctx = context.WithValue(ctx, callerKey{}, caller{Claims: stranger, pass: pass})
	return next(ctx, spec, decodedInTurn{weighedBy(ctx, pass, spec.Procedure, stream), ctx, s.shares.decoding, pass.account})
}

// awaitStrangersTurn shares [strangersPerSecond] among the sources in turn, and among one source's calls in the order of arrival.
//
// To refuse what is over the rate would give nearly every turn to whoever asks most often. Here a script that
// calls in a loop delays a person on the same machine by one turn for each call that it has under way, and others by one turn.
func (s *service) awaitStrangersTurn(ctx context.Context, pass *pass) error {
	select {
	case pass.front <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-pass.front }()
	return s.strangers.Wait(ctx)
}

// sourceOf names the machine that a call came from. One machine can use any address of its IPv6 subnet.
func sourceOf(peer string) string {
	parsed, err := netip.ParseAddrPort(peer)
	if err != nil {
		return "a caller with no token"
	}
	address := parsed.Addr().Unmap()
	if address.Is4() {
		return address.String()
	}
	return netip.PrefixFrom(address, 64).Masked().String()
}

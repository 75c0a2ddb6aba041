package api

import (
	"fmt"
	"testing"

	"connectrpc.com/connect/v2"

	"splay/internal/base/auth"
)

// fill makes calls of one weight until one is refused.
func fill(t *testing.T, g *gate, name string, bytes int) (passes []*pass) {
	t.Helper()
	for {
		p, err := g.enter(auth.NewClaims(auth.User, name), submitting)
		if err == nil {
			if err = p.weigh(bytes); err != nil {
				p.leave()
			}
		}
		if err != nil {
			if connect.CodeOf(err) != connect.CodeResourceExhausted {
				t.Error(err)
			}
			return passes
		}
		passes = append(passes, p)
	}
}

func TestEachGreedyCallerLeavesRoomForTheNext(t *testing.T) {
	var g gate
	places := limits[submitting].places
	ada := fill(t, &g, "ada", 0)
	if bob, eve := fill(t, &g, "bob", 0), fill(t, &g, "eve", 0); len(ada) != places/2 || len(bob) != places/4 || len(eve) != places/8 {
		t.Errorf("they got %d, %d and %d places", len(ada), len(bob), len(eve))
	}
	for _, p := range ada {
		p.leave()
	}
	if joe := fill(t, &g, "joe", 0); len(joe) != places*5/16 {
		t.Errorf("ada left, and joe got %d places", len(joe))
	}
}

func TestNoNumberOfUsersKeepsOutAnOperatorOrANode(t *testing.T) {
	for _, bytes := range []int{0, 64 << 10} {
		var g gate
		users := 0
		for len(fill(t, &g, fmt.Sprint("user-", users), bytes)) > 0 {
			users++
		}
		if all := g.pools[pool{auth.User, submitting}]; users < 10 || all.bytes > poolBytes || all.places > limits[submitting].places {
			t.Errorf("%d users filled the pool, with %+v", users, all)
		}
		for _, who := range []auth.Claims{auth.Founder, auth.NodeClaims(1)} {
			if p, err := g.enter(who, submitting); err != nil || p.weigh(bytes) != nil {
				t.Errorf("the %s was kept out: %v", who.Role, err)
			}
		}
	}
}

func TestACallerMayHaveFourMiBUnderWayOrOneLargerCall(t *testing.T) {
	var g gate
	for _, test := range []struct{ bytes, calls int }{{64 << 10, 64}, {10 << 20, 1}, {64 << 10, 64}} {
		passes := fill(t, &g, "ada", test.bytes)
		if len(passes) != test.calls {
			t.Errorf("got %d calls of %d bytes, want %d", len(passes), test.bytes, test.calls)
		}
		for _, p := range passes {
			p.leave()
		}
	}
}

func TestARateIsOneCallersOwn(t *testing.T) {
	var g gate
	admitted := 0
	for ; admitted < 1e6; admitted++ {
		p, err := g.enter(auth.NodeClaims(1), reading)
		if err != nil {
			break
		}
		p.leave()
	}
	if _, err := g.enter(auth.NodeClaims(2), reading); admitted < nodePerSecond || admitted == 1e6 || err != nil {
		t.Errorf("%d calls were admitted, and another node got %v", admitted, err)
	}
}

package lease

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// restingNode is a node of a resting feeder, with one server whose answers the test makes.
type restingNode struct {
	*Holder
	now mono.Time
}

func newRestingNode() *restingNode {
	now := mono.Time(time.Second)
	return &restingNode{NewHolder(now, HolderConfig{Controllers: []site.ControllerID{1}, Boot: 1, Span: 1000}), now}
}

func (n *restingNode) asks() Ask {
	n.now = max(n.now, n.Next())
	ask, _ := n.Poll(n.now)
	return ask
}

func (n *restingNode) answer(ask Ask, strain Strain, leave time.Duration) {
	server := Incarnation{ID: 1, Boot: 1}
	n.Receive(n.now, server.ID, &Grant{
		Serial: ask.Serial, Sent: ask.Sent, Boot: server.Boot, Stamp: n.now, Session: ask.Session, Oldest: 1, For: Term, Rests: true,
		Route: Route{Epoch: 1, Primary: server, Up: true, Strain: strain}, Allocation: 500, Raises: true, Leave: leave,
	})
	n.Guarded(n.now, n.Fallback(n.now, 0))
}

func TestALeasedNodeThatCeasesToWaitKeepsToItsRenewals(t *testing.T) {
	n := newRestingNode()
	for range 5 {
		n.answer(n.asks(), Overloaded, 0)
	}
	n.asks()
	n.route.Strain = Steady // as from an answer that is disregarded
	if n.asks(); n.Next() <= n.now {
		t.Error("the next ask is due at once")
	}
}

func TestAStandingNodeRepeatsItsNewsEverMoreSlowly(t *testing.T) {
	n := newRestingNode()
	for !n.Standing(n.now) {
		n.answer(n.asks(), Steady, Heartbeat)
	}
	asks := 0
	for ; n.Standing(n.now); asks++ {
		n.Call()
		n.asks()
	}
	if asks > 12 {
		t.Errorf("it asks %d times before its leave ends", asks)
	}
}

func TestANodeAsksAStandbyThatAnswersWithEachRepeat(t *testing.T) {
	n := newRestingNode()
	for !n.Standing(n.now) {
		n.answer(n.asks(), Steady, Heartbeat)
	}
	route := Route{Epoch: 1, Primary: n.route.Primary, Standby: Incarnation{ID: 2, Boot: 1}, Up: true, Strain: Slow}
	n.route = route
	n.asks()
	for range 8 {
		ask := n.asks()
		if !slices.Contains(n.to, route.Standby.ID) {
			t.Fatalf("ask %d goes to %v", ask.Serial.Seq, n.to)
		}
		n.Receive(n.now, route.Standby.ID, &Grant{Serial: ask.Serial, Sent: ask.Sent, Boot: 1, Oldest: 1, For: Term, Rests: true, Route: route})
	}
}

// The cards' readings lag behind a cut, so for a moment they are over the new allocation.
func TestANodeWhoseCardsReadHighGoesOnStandingAndSaysSo(t *testing.T) {
	n := newRestingNode()
	for !n.Standing(n.now) {
		n.answer(n.asks(), Steady, Heartbeat)
	}
	n.Charged(600)
	ask := n.asks()
	n.answer(ask, Steady, Heartbeat)
	if !ask.CanStand || ask.Overdrawn != 100 || !n.Standing(n.now) {
		t.Errorf("it asks %+v, and standing is %v", ask, n.Standing(n.now))
	}
}

// A pace outlasts the stall that brought it, and the next stall may find the standby stalled too and the leader dead.
func TestAPacedNodeAsksTheStandbyAndTwoControllersBeforeItsLeaveEnds(t *testing.T) {
	n := newRestingNode()
	for !n.Standing(n.now) {
		n.answer(n.asks(), Overloaded, Heartbeat)
	}
	n.SetControllers([]site.ControllerID{3, 4, 5})
	n.pace, n.route.Standby = RestingPace, Incarnation{ID: 2, Boot: 1}
	asked := map[site.ControllerID]bool{}
	for ends := n.stands; n.Next() < ends.Add(-Renewal); {
		n.asks()
		for _, id := range n.to {
			asked[id] = true
		}
	}
	if !asked[2] || len(asked) < 4 {
		t.Errorf("it asks only %v", asked)
	}
}

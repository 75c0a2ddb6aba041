package controller

import (
	"errors"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/genesis"
	"splay/internal/cluster/state"
	"splay/internal/daemon/store"
)

// oldCluster runs three controllers of an earlier release.
func oldCluster(t *testing.T) *cluster {
	g := testSite(2)
	g.Behind = state.Newest - state.Oldest
	return newCluster(t, 1, g)
}

// format1Cluster starts this release on the disks of c5e4e74.
func format1Cluster(t *testing.T) *cluster {
	g := testSite(2)
	g.Behind = state.Newest - state.V1
	g.Nodes[0].Model = "H100" // which V1 stores, and is known by
	return newClusterOf(t, 1, g, 0)
}

// The first leader must have the limit skip the outage before its own first entry is applied.
func TestAJobOnDisksOfFormat1IsStoppedAtItsLimit(t *testing.T) {
	g := testSite(2)
	g.Behind = state.Newest - state.V1
	g.Jobs = []state.Spec{{User: "ada", Accelerators: 8, TimeLimit: 3 * time.Minute}}
	c := newClusterOf(t, 1, g, 0)
	if took := c.await(1, state.Stopping); took > 3*time.Minute {
		t.Errorf("it was stopped after %v", took)
	}
}

func TestALeaderRaisesFormat1AtOnceThoughAMemberIsDead(t *testing.T) {
	g := testSite(2)
	g.Behind = state.Newest - state.V1
	g.Nodes[0].Model = "H100"
	c := foundCluster(t, 1, g, 0)
	c.until("a leader", func() bool { return c.leader() != nil })
	dead := c.follower()
	dead.Controller = nil
	if _, err := c.leader().try(submit("first", 2)); err != nil && !errors.Is(err, ErrUnavailable) {
		t.Fatal(err)
	} else if err == nil && c.leader().State().Version() < state.Oldest {
		t.Error("a command was taken under format 1's rules")
	}
	c.run(100 * time.Millisecond)
	c.requireVersion("just after the election", state.Oldest)
	c.run(5 * time.Second)
	c.requireVersion("while the dead one's release is unknown", state.Oldest)
	dead.install(state.Newest)
	c.requireVersion("once it is back", state.Newest)
}

func (m *member) install(v state.Version) {
	m.behind = state.Newest - v
	m.start()
	m.cluster.run(2 * time.Second)
}

func (c *cluster) requireVersion(when string, want state.Version) {
	c.Helper()
	for _, m := range c.members {
		if m.halted != nil {
			c.Fatalf("%s, controller %d halted: %v", when, m.id, m.halted)
		}
		if m.Controller != nil && !m.cut && m.State().Version() != want {
			c.Fatalf("%s, controller %d is at version %d, want %d", when, m.id, m.State().Version(), want)
		}
	}
}

func TestAControllerThatIsNotHeardIsNotTakenForUpgraded(t *testing.T) {
	c := oldCluster(t)
	one, two, three := c.members[0], c.members[1], c.members[2]
	one.install(state.Newest)
	for c.leader() != one {
		c.leader().StepAside()
		c.run(time.Second)
	}
	two.severed = three
	two.install(state.Newest)

	even := submit("even", 2)
	even.Submit.Spec.Shape, even.Submit.Spec.PowerPriority = state.Even, new(int32)
	if _, err := two.try(even); err != nil {
		t.Fatal(err)
	}
	node := testSite(1).Nodes[0]
	node.Name, node.Model, node.Hardware.SensorError, node.Hardware.Ballast = "new", "H100", 0.05, true
	if result, err := two.try(state.Command{Enrol: &node}); err != nil || result.Node == 0 {
		t.Fatalf("enrolling gave %+v, %v", result, err)
	}
	later := state.Command{Upgrade: state.Newest}
	if _, err := two.try(later); !errors.Is(err, ErrOutdated) {
		t.Errorf("a command of the later format got %v", err)
	}
	two.severed = nil
	c.run(2 * time.Second)
	c.requireVersion("with one old", state.Oldest)

	three.install(state.Newest)
	c.requireVersion("with all upgraded", state.Newest)
	c.do(later)
	three.install(state.Oldest)
	if _, named := errors.AsType[*state.TooNewError](three.halted); !named {
		t.Errorf("an earlier release met the upgraded disk with %v", three.halted)
	}
}

func TestAControllerMayGoBackUntilAllRunTheNewReleaseAtOnce(t *testing.T) {
	c := oldCluster(t)
	c.do(state.Command{SetSwing: &state.SetSwing{Budget: new(site.Watts(1000))}})
	lead := c.leader()
	first := c.follower()
	first.install(state.Newest)
	first.install(state.Oldest)
	for _, m := range c.members {
		if m != first {
			m.install(state.Newest)
		}
	}
	first.cut = true
	c.run(2 * time.Second)
	if _, err := lead.try(state.Command{SetSwing: &state.SetSwing{Ballast: new(false)}}); err != nil {
		t.Errorf("what the old release could do is refused: %v", err)
	}
	first.cut = false
	c.run(2 * time.Second)
	c.requireVersion("after one went back", state.Oldest)
}

func TestANewClusterIsAtTheNewestVersion(t *testing.T) {
	newCluster(t, 1, genesis.Site{Cap: 1000}).requireVersion("at its founding", state.Newest)
}

func TestAControllerThatHasJustStoppedToGoBackIsNotTakenForUpgraded(t *testing.T) {
	c := oldCluster(t)
	for c.leader().behind > 0 {
		c.leader().install(state.Newest)
	}
	followers := slices.DeleteFunc(slices.Clone(c.members), func(m *member) bool { return m == c.leader() })
	back, last := followers[0], followers[1]
	last.install(state.Oldest)
	back.install(state.Newest)
	last.behind = 0
	last.start()
	c.run(500 * time.Millisecond)
	back.cut = true
	c.run(2 * time.Second)
	c.requireVersion("while one was stopped", state.Oldest)
}

func TestAControllerWithAnEmptyDiskPassesOnNoCommand(t *testing.T) {
	empty := oldCluster(t).follower()
	empty.cut, empty.disk = true, store.Memory{}
	empty.install(state.Newest)
	if command, err := empty.readable(&state.Command{Upgrade: state.Newest}); !errors.Is(err, ErrUnavailable) {
		t.Errorf("it would send the old leader %+v, %v", command, err)
	}
}

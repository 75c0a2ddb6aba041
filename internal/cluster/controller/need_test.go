package controller

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/reserve"
	"splay/internal/cluster/state"
	"splay/internal/power/rhythm"
	"splay/internal/power/wire"
)

// reportNeed has a job's first node report a steady cycle for some seconds, while its second, if it has one, draws some watts.
func (c *cluster) reportNeed(id site.JobID, need, second site.Watts, seconds int) {
	cycle := rhythm.Model{Known: true, Compute: time.Second, Exchange: time.Second, High: need, Low: 400, Rest: 400}
	for range seconds {
		m := c.leader()
		now := m.Time(c.now)
		joules := int64(float64(second) * now.Sub(m.State().Job(id).Started).Seconds())
		m.Telemetry(c.now, &wire.Telemetry{
			From: 1, At: now, Reports: []wire.Report{{Job: id, At: now, Rhythm: cycle, Draw: need, Need: need, Trail: 1}},
			Meters: []wire.Meter{{Job: id, Attempt: 1, Rank: 1, Boot: 1, Joules: joules}},
		})
		c.run(time.Second)
	}
}

func TestNoReservationIsMadeOnWattsThatAMeasuredJobMayWantBack(t *testing.T) {
	g := testSite(3)
	g.Nodes[1].Mode, g.Nodes[2].Mode = site.Adopt, site.Adopt
	g.Cap = 3*g.Nodes[0].Hardware.NodeFloor() + 12*400 // which powers 12
	c := newCluster(t, 1, g)
	c.do(state.Command{SetSwing: &state.SetSwing{Budget: new(site.Watts(10_000_000))}})
	light := c.do(submit("light", 8)).Job
	c.await(light, state.Running)
	first, second := reserve.Claim{Gang: "s/a", Nodes: map[site.NodeID]int{2: 8}}, reserve.Claim{Gang: "s/b", Nodes: map[site.NodeID]int{3: 4}}
	c.reportNeed(light, 600, 0, 20)
	if c.leader().State().Total().Saved != 0 {
		t.Fatal("a job of 20 s counts as measured")
	}
	c.reportNeed(light, 600, 0, 15)
	if c.claim(time.Second, first) != 0 {
		t.Fatal("the watts that the job does not draw just now are reserved")
	}
	if saved := c.follower().State().Total().Saved; saved != 8*400 {
		t.Errorf("the next leader would count %v as saved", saved)
	}
	c.reportNeed(light, 2000, 0, 1)
	if held := c.claim(time.Second, first, second); held > 1 {
		t.Errorf("once its draw has grown, %d reservations are held", held)
	}
}

func TestAQuietFirstNodeDoesNotSpeakForABusyGang(t *testing.T) {
	for second, want := range map[site.Watts]site.Watts{8 * 500: 16 * 400, 8 * 900: 0} {
		g := testSite(3)
		g.Cap = 3*g.Nodes[0].Hardware.NodeFloor() + 16*400
		c := newCluster(t, 1, g)
		id := c.do(submit("gang", 16)).Job
		c.await(id, state.Running)
		c.reportNeed(id, 600, second, 40)
		if saved := c.leader().State().Total().Saved; saved != want {
			t.Errorf("with %v on its second node, %v are saved", second, saved)
		}
	}
}

func TestAJobThatMayBeHeldAtItsFloorIsNotMeasured(t *testing.T) {
	for high, want := range map[site.Watts]site.Watts{300: 8 * 400, 412: 0} { // 412 W is 589 W, read 30% low
		g := testSite(3)
		g.Cap = 3*g.Nodes[0].Hardware.NodeFloor() + 16*400
		for i := range g.Nodes {
			g.Nodes[i].Hardware.SensorError = 0.3
		}
		c := newCluster(t, 1, g)
		id := c.do(submit("job", 8)).Job
		c.await(id, state.Running)
		c.reportNeed(id, high, 0, 40)
		if saved := c.leader().State().Total().Saved; saved != want {
			t.Errorf("with readings of %v, %v are saved", high, saved)
		}
	}
}

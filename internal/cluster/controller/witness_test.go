package controller

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/events"
	"splay/internal/cluster/state"
	"splay/internal/daemon/store"
)

func TestEachAcknowledgedChangeHasOneEventThroughKillsAndALostDisk(t *testing.T) {
	for seed := range uint64(6) {
		c := newCluster(t, seed, testSite(4))
		c.chaos, c.silent[3] = 0.05, true
		acknowledged, kills := map[string]bool{}, 4
		for round := range kills {
			for i := range 30 {
				m, by := c.members[i%3], fmt.Sprint(round, "/", i)
				if i%5 == 0 {
					m.Note(c.now, state.Note{Kind: events.DiskTrusted, By: by}, func() { acknowledged[by] = true })
				} else {
					order := &state.SetCap{Watts: site.Watts(50_000 + 100*round + i)}
					m.Propose(c.now, &state.Command{By: by, SetCap: order}, func(_ state.Result, err error) { acknowledged[by] = err == nil })
				}
				c.run(time.Duration(c.random.IntN(20)) * time.Millisecond)
			}
			c.until("a leader", func() bool { return c.leader() != nil })
			killed := c.leader()
			killed.Controller = nil
			if round == 1 {
				killed.disk = store.Memory{}
			}
			c.run(4 * time.Second)
			killed.start()
			c.run(8 * time.Second)
		}
		c.chaos = 0
		c.hearAgain(3)
		c.run(3 * time.Second)

		by, kinds := map[string]int{}, map[events.Kind]int{}
		for e := range c.leader().State().Events().Find(events.Query{}) {
			by[e.By]++
			kinds[e.Kind]++
		}
		for name, confirmed := range acknowledged {
			if by[name] > 1 || confirmed && by[name] == 0 {
				t.Errorf("seed %d: change %s has %d events", seed, name, by[name])
			}
		}
		if len(acknowledged) < 60 || kinds[events.Elected] <= kills || kinds[events.NodeSilent] != 1 || kinds[events.NodeHeard] != 1 || kinds[events.Leaderless] != 0 {
			t.Errorf("seed %d: %d changes were answered, and the events are %v", seed, len(acknowledged), kinds)
		}
		for _, m := range c.members {
			if !bytes.Equal(m.State().Encode(), c.leader().State().Encode()) {
				t.Errorf("seed %d: controller %d differs from the leader", seed, m.id)
			}
		}
	}
}

func TestAnOutageOfAllControllersIsRecordedWithWhatWasNotedInIt(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	c.until("the first election is on record", func() bool { return c.leader().State().Recording().Term != 0 })
	for _, m := range c.members {
		m.Controller = nil
	}
	c.run(time.Minute)
	c.members[0].start()
	c.members[0].Note(c.now, state.Note{Kind: events.DiskTrusted}, func() {})
	c.run(10 * time.Second)
	c.members[1].start()
	c.members[2].start()
	c.run(5 * time.Second)
	var got []string
	for e := range c.leader().State().Events().Find(events.Query{Kinds: []events.Kind{events.Leaderless, events.DiskTrusted}}) {
		got = append(got, e.Kind.String())
		if span := e.At.Sub(e.Since); e.Kind == events.Leaderless && (span < 70*time.Second || span > 75*time.Second) {
			t.Errorf("the outage lasted %v", span)
		}
	}
	if fmt.Sprint(got) != "[controller.trusted outage.controllers]" {
		t.Errorf("the events are %v", got)
	}
}

func (c *cluster) outages() (spans []time.Duration) {
	for e := range c.leader().State().Events().Find(events.Query{Kinds: []events.Kind{events.Leaderless}}) {
		spans = append(spans, e.At.Sub(e.Since))
	}
	return spans
}

func TestAnOutageThatNoElectionEndsIsRecorded(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	c.run(10 * time.Second)
	c.until("no message is on its way", func() bool { return len(c.events) == 0 })
	term := c.leader().role.Term
	c.now = c.now.Add(5 * time.Second) // every controller is frozen
	c.run(5 * time.Second)
	if got := c.outages(); len(got) != 1 || got[0] < 5*time.Second || got[0] > 7*time.Second || c.leader().role.Term != term {
		t.Errorf("from term %d to %d, the outages are %v", term, c.leader().role.Term, got)
	}
}

func TestACommandThatOvertakesAnElectionHidesNoOutage(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	c.run(2 * time.Second)
	m := c.leader()
	raft := machine{m.Controller}
	raft.Led(0, m.role.Term)
	m.now = m.now.Add(time.Minute)
	forwarded := state.Command{At: m.Time(m.now), DrawTicket: true}
	raft.Apply(m.applied+1, forwarded.Encode())
	m.reads.pending = []read{{ticket: 1, began: m.now}}
	raft.Readable(1)
	raft.Led(m.id, m.role.Term+1)
	if span := m.Time(m.now).Sub(m.lead.election().Since); span < time.Minute || span > time.Minute+time.Second {
		t.Errorf("the outage is taken to have lasted %v", span)
	}
}

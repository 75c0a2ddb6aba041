package controller

import (
	"testing"
	"time"

	"splay/internal/cluster/state"
	"splay/internal/power/rhythm"
	"splay/internal/power/wire"
)

func TestAGangsDrawIsThatOfAllItsNodes(t *testing.T) {
	c := newCluster(t, 1, testSite(2))
	id := c.do(submit("", 16)).Job
	c.await(id, state.Running)
	m := c.leader()
	attempt := m.State().Job(id).AttemptNumber
	// The first node draws 70 W an accelerator. The second draws 9 kW for half of a cycle of 4 s, and 1 kW for the rest.
	cycle := rhythm.Model{Known: true, Compute: 2 * time.Second, Exchange: 2 * time.Second, High: 80, Low: 60}
	var joules int64
	for second := range int64(60) {
		now := m.Time(c.now)
		news := &wire.Telemetry{From: 1, At: now, Reports: []wire.Report{{Job: id, Size: 16, At: now, Rhythm: cycle, Draw: 70, Trail: 1}}}
		if joules += 1000 + 8000*(second/2%2); second%3 == 0 {
			news.Meters = []wire.Meter{{Job: id, Attempt: attempt, Rank: 1, Boot: 1, Joules: joules}}
			if second > 30 { // its agent has restarted
				news.Meters[0].Boot, news.Meters[0].Joules = 2, joules-150_000
			}
		}
		m.Telemetry(c.now, news)
		switch draw := m.JobNews(id).Draw; {
		case second < 3 && draw != 16*70:
			t.Errorf("with only the first node heard, it draws %v", draw)
		case second >= 12 && second <= 30 || second >= 45:
			if draw < 5500 || draw > 5620 {
				t.Errorf("after %d s it draws %v, want 5.56 kW", second, draw)
			}
		}
		c.run(time.Second)
	}
	c.run(15 * time.Second)
	now := m.Time(c.now)
	m.Telemetry(c.now, &wire.Telemetry{From: 1, At: now, Reports: []wire.Report{{Job: id, Size: 16, At: now, Rhythm: cycle, Draw: 70, Trail: 1}}})
	if draw := m.JobNews(id).Draw; draw != 8*70 {
		t.Errorf("with its second node long silent, it draws %v", draw)
	}
}

func TestAGangsDrawLeavesOutADeadNodeThatThisLeaderNeverHeard(t *testing.T) {
	c := newCluster(t, 1, testSite(2))
	id := c.do(submit("", 16)).Job
	c.await(id, state.Running)
	c.run(time.Minute)
	m := c.leader()
	now := m.Time(c.now)
	m.Telemetry(c.now, &wire.Telemetry{From: 1, At: now, Reports: []wire.Report{{Job: id, Size: 16, At: now, Draw: 70, Trail: 1}}})
	if draw := m.JobNews(id).Draw; draw != 8*70 {
		t.Errorf("it draws %v", draw)
	}
}

func TestAGangsDrawLeavesOutItsDeadFirstNode(t *testing.T) {
	c := newCluster(t, 1, testSite(2))
	id := c.do(submit("", 16)).Job
	c.await(id, state.Running)
	m := c.leader()
	m.Telemetry(c.now, &wire.Telemetry{From: 1, At: m.Time(c.now), Reports: []wire.Report{{Job: id, Size: 16, At: m.Time(c.now), Draw: 650, Trail: 1}}})
	for second := int64(3); second <= 30; second += 3 {
		c.run(3 * time.Second)
		m.Telemetry(c.now, &wire.Telemetry{From: 1, At: m.Time(c.now), Meters: []wire.Meter{{Job: id, Attempt: 1, Rank: 1, Boot: 1, Joules: 560 * second}}})
		if draw := m.JobNews(id).Draw; second == 12 && draw != 8*650+560 || second > 15 && draw != 560 {
			t.Errorf("with its first node silent for %d s, it draws %v", second, draw)
		}
	}
	if c.run(time.Minute); m.JobNews(id).Draw != 560 {
		t.Errorf("with all of it silent, its last draw is given as %v", m.JobNews(id).Draw)
	}
}

package dashboard_test

import (
	"testing"
	"time"

	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/daemon/history"
	"splay/internal/lab/apitest"
	"splay/internal/power/curtail"
)

func TestTheMeanAndTheLowLeaveOutTheTimeThatNodesWereSilent(t *testing.T) {
	t.Parallel()
	p, s := newTab(t), apitest.Start(t)
	recorder := history.NewRecorder(s.Archives[0])
	for since := time.Duration(0); since < 10*time.Minute; since += 100 * time.Millisecond {
		at, load := site.Time(past.Add(since).UnixNano()), history.Load{Scope: curtail.OnFeeder(0), Draw: 40_000, Nodes: 4}
		if since > 5*time.Minute {
			load.Draw, load.Nodes, load.Silent, load.Unheard = 20_000, 2, 2, 30_000
		}
		recorder.Lead(at, 0, nil)
		recorder.Sample(&history.Sample{At: at, Cap: history.Cap{InForce: 64_000}, Feeders: []history.Load{load}})
	}
	recorder.Follow()
	s.KeepHistory()
	p.open(openGateway(t, s.Client(auth.Founder, 1)).HistoryLink(past, past.Add(10*time.Minute)))
	p.see("#past-tiles", "Mean40 kW")
	p.see("#past-tiles", "Lowest40 kW")
}

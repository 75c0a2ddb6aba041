package telemetry

import (
	"testing"

	"splay/internal/power/wire"
)

func TestMetersAreBilledOnce(t *testing.T) {
	meter := func(rank uint32, boot uint64, joules int64) wire.Meter {
		return wire.Meter{Job: 1, Attempt: 2, Rank: rank, Boot: boot, Joules: joules}
	}
	for name, c := range map[string]struct {
		written int64
		meters  []wire.Meter
		want    int64
	}{
		"the nodes of a gang add up":    {0, []wire.Meter{meter(0, 1, 100), meter(1, 1, 30), meter(1, 1, 40)}, 140},
		"repeated and late":             {0, []wire.Meter{meter(0, 1, 100), meter(0, 1, 100), meter(0, 1, 50), meter(0, 1, 120)}, 120},
		"an agent restarts":             {0, []wire.Meter{meter(0, 1, 100), meter(0, 2, 10), meter(0, 1, 100), meter(0, 2, 20)}, 120},
		"another attempt, or no rank":   {0, []wire.Meter{{Job: 1, Attempt: 1, Joules: 9}, meter(2, 1, 9), {}}, 0},
		"a new leader bills the rest":   {150, []wire.Meter{meter(0, 1, 100), meter(0, 1, 110), meter(1, 1, 80)}, 40},
		"earlier attempts were written": {900, []wire.Meter{meter(0, 1, 100), meter(1, 1, 80), meter(0, 1, 110)}, 10},
	} {
		s := New()
		s.Track(epoch, Attempt{Job: 1, Number: 2, Nodes: 2, Written: Usage{Joules: c.written}})
		var billed int64
		for _, m := range c.meters[:len(c.meters)-1] {
			s.Record(epoch, &wire.Telemetry{At: epoch, Meters: []wire.Meter{m}})
			used, _ := s.Take(1)
			billed += used.Joules
		}
		s.Meter(c.meters[len(c.meters)-1])
		if billed += s.End(1).Joules; billed != c.want {
			t.Errorf("%s: billed %d J, want %d J", name, billed, c.want)
		}
	}
}

package level

import (
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

func TestASealedFeederIsSummedUpAndOfferedNothingNew(t *testing.T) {
	const nodes = 20
	f, now := NewFeeder(), mono.Time(time.Hour)
	f.Steer(now, Steering{Limit: 400_000})
	for ask := range 30 * nodes {
		now = now.Add(100 * time.Millisecond / nodes)
		demand := Demand{Claims: []Claim{computing()}, Leased: time.Minute, Line: 0.7, Level: 0.7, Ballast: 500}
		give, offer := f.Serve(now, site.NodeID(1+ask%nodes), &hardware, &demand, Books{Pool: 1e6, Share: 1e6, Draw: 14_000, Sealed: true})
		if give != 0 || offer.Level != demand.Level {
			t.Fatalf("a node that has a level of %v from the corridor is given %v, and offered %+v", demand.Level, give, offer)
		}
	}
	got := f.Summary(now)
	if got.Ballast != nodes*500 || got.Running != nodes*10*hardware.Peak || got.Expected != nodes*14_000 {
		t.Errorf("the summary is %+v", got)
	}
	if memory := f.Memory(now); memory != nil {
		t.Errorf("it keeps a band: %+v", memory)
	}
}

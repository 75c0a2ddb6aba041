package plant

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

func TestPlantsAgreeOnAWideGangsSlowestCardAndSayLittle(t *testing.T) {
	const each, rounds = 75, 20
	s := scenarioWith(t, "", "")
	s.Site.Nodes = 2 * each
	var news [2][]News
	var shards [2]*bench
	for i := range shards {
		shards[i] = newBench(Config{Scenario: s, First: i * each, Count: each, Forward: func(n News) { news[1-i] = append(news[1-i], n) }})
	}
	for node := range 2 * each {
		shards[node/each].Node(node).Run([]wire.Task{{Job: 1, Attempt: 1, Slots: 1, Rank: uint32(node), Nodes: 2 * each}})
	}
	random, told := rand.New(rand.NewPCG(1, 2)), 0
	for round := range rounds {
		for node := range 2 * each {
			_ = shards[node/each].Node(node).SetLimit(0, 1000+site.Watts(random.IntN(1000)))
		}
		var ceilings []float64
		for node := range 2 * each {
			shards[node/each].Advance(time.Duration(round+1) * time.Second)
			ceilings = append(ceilings, shards[node/each].Node(node).lowest(1))
		}
		for i, shard := range shards {
			for _, n := range news[i] {
				shard.Hear(n)
			}
			told, news[i] = told+len(news[i]), nil
			if got, want := shard.gangs[attempt{1, 1}].slowest, slices.Min(ceilings); got != want {
				t.Fatalf("in round %d plant %d takes the slowest card to have %v, and not %v", round, i, got, want)
			}
		}
	}
	if changes := 2 * each * rounds; told > changes/4 {
		t.Errorf("%d changes took %d pieces of news", changes, told)
	}
}

func TestAJobThatMovesToAnotherPlantKeepsItsWork(t *testing.T) {
	var outcomes []Outcome
	for _, attempts := range [][]uint32{{1, 2}, {2, 3}} {
		b := newBench(Config{Scenario: scenarioWith(t, "", "")})
		for i, nth := range attempts {
			b.Node(0).Run(member(0, nth))
			b.Node(1).Run(member(1, nth))
			b.Advance(time.Duration(i+1) * 10 * time.Second)
		}
		outcomes = append(outcomes, b.Outcomes()[0])
	}
	if got, want := TotalWork(outcomes), 1.5*outcomes[0].WorkS; want == 0 || math.Abs(got-want) > 1e-6 {
		t.Errorf("three attempts did %v s of work, where two do %v", got, outcomes[0].WorkS)
	}
}

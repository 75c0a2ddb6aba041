package faults

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// A sealed site keeps its grid's limits and a curtailment, though its agents die, freeze or are cut off around that curtailment's ramp.
func TestRampSearch(t *testing.T) {
	const seedsPerTrial = 24 // each of these trials takes as long as so many of the others
	for n := range (*seeds + seedsPerTrial - 1) / seedsPerTrial {
		seed := *firstSeed + n
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			if err := runStoreTrial(drawRampTrial(seed)); err != nil {
				t.Errorf("%v; replay it with: go test ./test/faults -run TestRampSearch -seeds 1 -seed %d -story -v", err, seed)
			}
		})
	}
}

// drawRampTrial draws a site of TestStoreSearch with no store, one fault of its nodes, and perhaps another fault beside that.
func drawRampTrial(seed int64) object {
	trial, random := drawStoreTrial(seed), rand.New(rand.NewPCG(uint64(seed), 47))
	site := trial["site"].(object)
	delete(site, "store")
	timed := func(fault object) object {
		fault["at_s"] = 40 + 52*random.Float64()
		fault["for_s"] = oneOf(random, 0.7, 2, 4, 10, 25, 60)
		return fault
	}
	events := []object{timed(oneOf(random,
		object{"do": "kill", "target": oneOf(random, "nodes:1", "nodes:2", "nodes:6", "feeder:0")},
		object{"do": "pause", "target": oneOf(random, "nodes:1", "nodes:3")},
		object{"do": "isolate", "target": oneOf(random, "nodes:1", "nodes:2", "feeder:0")},
	))}
	if random.IntN(2) == 0 {
		events = append(events, timed(oneOf(random,
			object{"do": "stall"},
			object{"do": "kill", "target": oneOf(random, "leader", "controllers:3")},
			object{"do": "set_network", "loss": oneOf(random, 0.2, 1)},
		)))
	}
	fallW := oneOf(random, 0.5, 0.9) * site["grid"].([]object)[0]["swing_w"].(float64)
	curtailment := object{"do": "curtail", "at_s": 95, "for_s": 10, "cap_w": site["cap_w"].(float64) - fallW, "ramp_s": 40, "notice_s": 60}
	trial["events"] = append(events, curtailment)
	return trial
}

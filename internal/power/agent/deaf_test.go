package agent_test

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/agent"
)

// The bench's job is 1, and it rests.
func TestANewAgentCountsADeafCardOnlyUnderTheJobThatItDrewFor(t *testing.T) {
	for job, unbound := range map[site.JobID]site.Watts{1: 1400, 2: 0} {
		b := newBench(0)
		b.natural, b.surge = drawing(400), site.Surge{}
		deaf := []agent.Deaf{{Slot: 2, Job: job, Watts: 1400}}
		b.agent = agent.New(b.now, agent.Config{Node: 1, Controllers: []site.ControllerID{1}, Boot: 1, Hardware: b.hw, Deaf: deaf}, b)
		b.run(t, 5*time.Second)
		if got := b.agent.Unbound(0b1111); got != unbound || slices.Equal(b.agent.Deaf(), deaf) != (unbound > 0) {
			t.Errorf("with a record of job %d, the cards may cost %v, and %v is handed on", job, got, b.agent.Deaf())
		}
	}
}

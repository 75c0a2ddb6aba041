package bench

import (
	"slices"
	"testing"

	"splay/internal/lab/scenario"
	"splay/internal/lab/testbed"
)

func TestAProcessThatIsEndedInAPauseStaysDownUntilThatEnds(t *testing.T) {
	agents := []testbed.Name{{Role: testbed.Agent}, {Role: testbed.Agent, N: 1}, {Role: testbed.Agent, N: 2}}
	pause := hit{Event: &scenario.Event{Do: scenario.Pause}, names: agents[1:]}
	e := events{active: map[int]hit{0: pause}}
	if got := e.toStart(hit{Event: &scenario.Event{Do: scenario.PowerOff}, names: agents[:2]}); !slices.Equal(got, agents[:1]) {
		t.Errorf("%v start when the power returns", got)
	}
	clear(e.active)
	if got := e.toStart(pause); !slices.Equal(got, agents[1:2]) {
		t.Errorf("%v start when the pause ends", got)
	}
}

package agent

import (
	"testing"

	"splay/internal/base/site"
	"splay/internal/power/rhythm"
)

func TestALimitUnderTheExchangesDrawSlowsBothPhases(t *testing.T) {
	hw := site.Hardware{Accelerators: 1, Peak: 700, Floor: 229, Idle: 70}
	deep := profile{Estimator: rhythm.New(1, &hw, 1), duty: 0.5, exchange: 200, resting: 229}
	shallow := deep
	shallow.exchange, shallow.resting = 500, 550
	fast, _, freed := deep.at(300)
	slow, _, held := shallow.at(300)
	if slow >= fast-0.01 || freed > 280 || held < 299.9 || held > 300.1 {
		t.Errorf("speeds of %.3f and %.3f under mean limits of %.0f and %.0f W", fast, slow, freed, held)
	}
}

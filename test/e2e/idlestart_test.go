package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Node a holds all that the cap leaves beside the idle node b, so b has to wait for its floor of 4.8 kW.
func TestAJobWaitsUntilItsIdleNodeHasItsFloorBack(t *testing.T) {
	t.Parallel()
	s := newSingle(t)
	s.token("enrol", "enrol")
	s.run("cap set 17kW")
	s.run("swing set 1MW")
	s.agent("a", "hardware: {node_idle_w: 2500}")
	s.agent("b", "hardware: {node_idle_w: 2500, ballast: false}", "grant_log: grants", "draw_log: draws")
	s.matches("grants b -o json", `"watts":\s*2500\b`)
	s.matches("grants a -o json", `"watts":\s*2500\b`)
	s.run("submit --gpus 8 --nodelist a --work 1h --period 60s --duty 0.99")
	s.matches("grants a -o json", `"watts":\s*1[34]\d{3}\b`)
	s.run("submit --gpus 8 --nodelist b --work 1h")

	lines := func(name string) []string {
		log, err := os.ReadFile(filepath.Join(s.dir, name))
		if err != nil {
			t.Fatal(err)
		}
		return strings.Split(string(log), "\n")
	}
	var began, until, at, watts, held float64
	s.eventually("the job begins", func() bool {
		for _, line := range lines("draws") {
			_, err := fmt.Sscan(line, &began, &until, &watts)
			if err == nil && watts > 2500 {
				return true
			}
		}
		return false
	})
	for _, line := range lines("grants") {
		_, err := fmt.Sscan(line, &at, &until, &watts)
		if err == nil && at <= began && began < until {
			held = watts // above the floor
		}
	}
	if held < 0 {
		t.Errorf("the job began while its node lacked %.0f W of its floor", -held)
	}
}

package e2e

import "testing"

// Each floor is 4.8 kW, which leaves 3.4 kW of the cap. A job of 8 needs 3.2 kW at the default least level.
func TestIdleNodesLendTheirFloorsAndTheLeastLevelDecidesWhatStarts(t *testing.T) {
	t.Parallel()
	s := newSingle(t)
	s.token("enrol", "enrol")
	s.run("cap set 13kW")
	s.run("swing set 1MW")
	s.agent("a", "hardware: {node_idle_w: 2500}")
	b := s.agent("b", "hardware: {node_idle_w: 2500}")
	s.matches("grants b -o json", `"watts":\s*2500\b`)

	s.run("submit --gpus 8 --nodelist a --work 1h")
	s.matches("grants a -o json", `"watts":\s*(9\d{3}|10\d{3})\b`)
	s.run("submit --gpus 8 -- true")
	s.shows("describe 2", "power:")
	s.refuses("cap least-level 40", "not a part of peak")
	s.run("cap least-level 0.4")
	s.shows("status", "40% of peak")
	s.run("wait 2")

	b.stop()
	s.run("nodes down b --powered-off --locked-out")
	s.matches("grants a -o json", `"watts":\s*1[12]\d{3}\b`)
	s.run("nodes unlock b")
	s.matches("grants a -o json", `"watts":\s*([4-7]\d{3}|8[012]\d\d)\b`)
}

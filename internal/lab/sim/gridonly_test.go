package sim

import "testing"

// The grid's limit is so wide that it holds nothing back, and the operator has set no budget.
func TestAGridsLimitLeavesTheDefaultBudgetInForce(t *testing.T) {
	const site = `{"duration_s": 170, "settle_s": 60,
		"site": {"cap_w": 320000, "nodes": 20, "accelerators_per_node": 8, "grid": [{"window_s": 5, "swing_w": 200000}]}, `
	const stall = `"events": [{"at_s": 110, "do": "stall", "for_s": 8}]}`
	keepsThreeU(t, map[string]string{
		"the jobs stall":    site + `"jobs": [{"name": "a", "count": 80, "accelerators": 2}], ` + stall,
		"gentle jobs stall": site + `"jobs": [{"name": "a", "count": 80, "accelerators": 2, "exchange_w": 1400}], ` + stall,
		"the site fills":    site + `"jobs": [{"name": "a", "count": 80, "accelerators": 2, "submit_s": 5}]}`,
		"most jobs end": site + `"jobs": [{"name": "a", "count": 20, "accelerators": 2}, {"name": "go", "count": 60, "accelerators": 2}],
			"events": [{"at_s": 110, "do": "cancel", "group": "go"}]}`,
	})
}

package site

import "testing"

func TestALogsNameTakesSlurmsSymbols(t *testing.T) {
	task := LogName{Job: 47, Array: 40, Index: 7, Rank: 1, Node: "g02", User: "100%j"}
	for pattern, want := range map[string]string{
		"":               "",
		"out/%j.%n":      "out/47.1",
		"%A_%3a-%N-%t":   "40_007-g02-1",
		"%u, 5%% of %%j": "100%j, 5% of %j",
	} {
		if got, err := task.Expand(pattern); got != want || err != nil {
			t.Errorf("%q gives %q, %v; want %q", pattern, got, err, want)
		}
	}
	for _, pattern := range []string{"%q", "out%", "%999j"} {
		if _, err := task.Expand(pattern); err == nil {
			t.Errorf("%q is taken", pattern)
		}
	}
}

package scenario

import (
	"fmt"
	"strings"
	"testing"
)

func parseFailing(group, event string) (*Scenario, error) {
	return Parse(fmt.Appendf(nil, `{"duration_s": 10, "site": {"cap_w": 1e5, "nodes": 4, "accelerators_per_node": 4},
		"jobs": [{"name": "one", "count": 1, "accelerators": 4 %s}, {"name": "two", "count": 2, "accelerators": 4}],
		"events": [%s]}`, group, event))
}

func TestBadFailuresAreRefused(t *testing.T) {
	for _, c := range []struct{ group, event, says string }{
		{`, "setup_s": -1`, "", "jobs[0].setup_s: must be from 0"},
		{`, "checkpoint_s": -1`, "", "jobs[0].checkpoint_s: must be from 0"},
		{`, "retries": 101`, "", "jobs[0].retries: must be from 0 to 100"},
		{"", `{"at_s": 1, "do": "crash"}`, "events[0].group: required by crash"},
		{"", `{"at_s": 1, "do": "lose_node", "group": "two"}`, "takes a group of one job"},
		{"", `{"at_s": 1, "do": "hang", "group": "one", "for_s": 1}`, "cannot be undone"},
	} {
		if _, err := parseFailing(c.group, c.event); err == nil || !strings.Contains(err.Error(), c.says) {
			t.Errorf("%s%s: got %v, want %q", c.group, c.event, err, c.says)
		}
	}
}

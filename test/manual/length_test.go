package manual

import (
	"strings"
	"testing"
)

func TestATaskPageIsShort(t *testing.T) {
	const most = 1000
	pages := 0
	for name, text := range texts(t, repository) {
		if !strings.HasPrefix(name, "docs/tasks/") {
			continue
		}
		pages++
		if words := len(strings.Fields(text)); words > most {
			t.Errorf("%s has %d words, and may have %d: move its rules to a reference page", name, words, most)
		}
	}
	if pages == 0 {
		t.Error("found no task page")
	}
}

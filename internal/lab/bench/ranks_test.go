package bench

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"splay/internal/lab/plant"
	"splay/internal/lab/record"
	"splay/internal/lab/scenario"
)

func TestTheWidestJobsLongTailIsShownAcrossMachines(t *testing.T) {
	const s = time.Second
	wide := plant.MergeAttempt(nil, plant.Attempt{Number: 1, Ranks: &plant.RankTimes{Began: []time.Duration{30 * s, 2 * s, 4 * s, 6 * s, 8 * s}}})
	wide = plant.MergeAttempt(wide, plant.Attempt{Number: 1, Ranks: &plant.RankTimes{Began: []time.Duration{1 * s, 3 * s, 5 * s, 7 * s, 9 * s}}})
	narrow := []plant.Attempt{{Number: 1, Ranks: &plant.RankTimes{Began: []time.Duration{s, s}}}}

	var text strings.Builder
	line := func(_, format string, args ...any) { fmt.Fprintf(&text, format+"\n", args...) }
	describeWidestJob(line, []record.Job{{Job: &scenario.Job{}, Attempts: narrow}, {Job: &scenario.Job{}, Attempts: wide}})
	if want := "10 ranks began: the first at 1.00 s, half by 5.00 s, 90% by 9.00 s, the last at 30.00 s"; !strings.Contains(text.String(), want) {
		t.Errorf("the findings lack %q:\n%s", want, &text)
	}
}

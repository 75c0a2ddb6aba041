package history

import (
	"testing"
	"time"
)

// The site's 100 nodes can draw 1.2 MW. After an outage they are heard again a few at a time.
func TestTheHistoryShowsNoDrawThatTheSiteCouldNotReach(t *testing.T) {
	r := newRig(t)
	r.draw(10*second, 900_000)
	r.silent = 90
	r.draw(second, 90_000)
	r.silent = 0
	r.draw(3*minute, 900_000)
	reader := r.reader()
	for _, step := range []time.Duration{time.Second, 30 * time.Second, time.Minute, time.Hour} {
		var most float64
		for _, point := range must(reader.Read(Query{Series: Site, From: midnight.time(), To: r.now.time(), Step: step})).GetPoints() {
			most = max(most, point.GetHighW()+point.GetUnheardW())
		}
		if want := 90_000 + 90*12_000.0; most != want {
			t.Errorf("in steps of %v it may have drawn %v W, want %v W", step, most, want)
		}
	}
}

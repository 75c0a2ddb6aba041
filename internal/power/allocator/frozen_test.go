package allocator

import (
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// The answer is that of a controller which was frozen for 30 s while the ping waited.
func TestAFrozenControllersAnswerDoesNotPutTheSiteClockAhead(t *testing.T) {
	var restarted clock
	asked, reading := mono.Time(time.Hour), site.Time(time.Hour)
	now := asked.Add(30 * time.Second)
	restarted.follow(asked, now, reading)
	ahead := restarted.Site(now).Sub(reading)
	if ahead > time.Second {
		t.Errorf("it is %v ahead", ahead)
	}
}

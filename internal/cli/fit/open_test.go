package fit

import (
	"testing"
	"time"

	"splay/test/openbug"
)

func TestAPlanFromLogsAloneIsWithinATenth(t *testing.T) {
	free, _ := logged(t, smallSite(t, plainJobs, defaultCurve), 100*time.Millisecond, 700)
	s := fitted(t, free, nil)
	ratio := neededW(t, s.Cautious) / neededW(t, s.Hopeful)
	openbug.Expect(t, "a wide range", ratio > 1.1, "its ends differ by a factor of %.2f", ratio)
}

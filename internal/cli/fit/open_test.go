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

func TestKindsThatAreNotStatedDoNotUnderstateAnEqualCap(t *testing.T) {
	truth := smallSite(t, twoKinds+plainJobs, hopeful.curve(nil))
	free, _ := logged(t, truth, 100*time.Millisecond, 700)
	s, err := Fit(t.Context(), free, nil, Facts{CapW: truth.Site.CapW, BaseW: new(0.0), FloorW: 234, Overshoot: new(0.0), Slowdown: 0.05})
	if err != nil {
		t.Fatal(err)
	}
	least, want := neededW(t, s.Hopeful), neededW(t, truth)
	for _, rival := range s.Rivals {
		least = min(least, neededW(t, rival))
	}
	openbug.Expect(t, "a smaller card passes for a lighter job", least > 1.003*want, "an equal cap needs %v W, and not %v W", want, least)
}

package lease

import (
	"testing"
	"time"

	"splay/internal/base/site"
)

func atSecond(s float64) site.Time { return site.Time(s * 1e9) }

func TestACutsCourse(t *testing.T) {
	ramped := Cut{Watts: 400, Start: atSecond(100), Ramp: time.Minute, End: atSecond(200), Peak: 1600}
	step, early, endless := ramped, ramped, ramped
	step.Ramp, early.End, endless.End = 0, atSecond(130), Forever
	for name, c := range map[string]struct {
		cut       Cut
		standing  site.Watts
		at, ahead float64
		want      site.Watts
	}{
		"before":                     {ramped, 1000, 95, 4, 0},
		"ahead of its fall":          {ramped, 1000, 99, 16, 850},
		"holding":                    {ramped, 1000, 170, 0, 400},
		"its end in the span":        {ramped, 1000, 199, 30, 400},
		"never ahead of its rise":    {ramped, 1000, 215, 30, 550},
		"after":                      {ramped, 1000, 260, 4, 0},
		"a step, ahead":              {step, 1000, 96, 4, 400},
		"a whole step in the span":   {step, 1000, 0, 1000, 400},
		"a step at its end":          {step, 1000, 200, 4, 0},
		"ended as it fell":           {early, 1000, 145, 0, 850},
		"no end":                     {endless, 1000, 4e9, 4, 400},
		"over the standing cap":      {ramped, 300, 130, 0, 400},
		"with no cap, from the peak": {ramped, NoCap, 130, 0, 1000},
	} {
		if got := c.cut.Lowest(c.standing, atSecond(c.at), time.Duration(atSecond(c.ahead))); got != c.want {
			t.Errorf("%s: %v, want %v", name, got, c.want)
		}
	}
}

func TestARatingNeverCarriesTheDrawOverACurtailment(t *testing.T) {
	b := Book{Cap: 1000, Surge: site.Surge{Ratio: 1.25, Duration: time.Second}}
	for watts, rated := range map[site.Watts]bool{0: true, 900: false, 1249: false, 1250: true} {
		if b.SetCurb(Curb{Watts: watts}); b.SurgeOrdered().Rated() != rated {
			t.Errorf("curtailed to %v, the rating is %v", watts, b.SurgeOrdered())
		}
	}
}

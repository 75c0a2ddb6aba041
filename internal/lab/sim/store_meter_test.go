package sim

import (
	"math"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/lab/record"
	"splay/internal/power/battery"
	"splay/test/openbug"
)

// misread runs the store's site, whose giant is cancelled at 80 s. From 65 s on, its meter reads what lie makes of its last true
// reading and its present one. misread returns the run, and what the leader took the feed to carry at 129 s, or 0 if it did not say.
func misread(t *testing.T, fields string, lie func(last, now site.Watts) site.Watts) (run *record.Run, said site.Watts) {
	t.Helper()
	w, err := New(parse(t, storeSite, fields, `{"at_s": 80, "do": "cancel", "group": "giant"}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	var last site.Watts
	w.Misread = func(r *battery.Reading) {
		if w.Now() < 65*time.Second {
			last = r.Feed
			return
		}
		r.Feed = lie(last, r.Feed)
	}
	w.At(129*time.Second, func() {
		w.Visit(w.Leader(), func(now mono.Time, c *controller.Controller) { said = c.StoreFeed(now).Watts })
	})
	if run, err = w.Finish(); err != nil {
		t.Fatal(err)
	}
	return run, said
}

func TestAStoreWhoseMeterHasTheWrongUnitIsNotCountedOn(t *testing.T) {
	t.Parallel()
	for name, scale := range map[string]float64{"kilowatts": 0.001, "milliwatts": 1000, "reversed": -1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run, said := misread(t, withStore(true), func(_, now site.Watts) site.Watts { return site.Watts(scale * float64(now)) })
			if got := run.Judge(); !got.Held() || said != 0 {
				t.Errorf("the leader gave the draw as %v: %v", said, got.Promises)
			}
		})
	}
}

func TestAFrozenMeterIsNotTakenForTheSitesDraw(t *testing.T) {
	t.Parallel()
	run, said := misread(t, withStore(true), func(last, _ site.Watts) site.Watts { return last })
	if got := run.Judge(); !got.Held() {
		t.Fatal(got.Promises)
	}
	drawW := run.Power[1290].DrawW
	wrong := said != 0 && math.Abs(float64(said)-drawW) > 0.05*drawW
	openbug.Expect(t, "a store's frozen meter is taken for the site's draw", wrong, "the leader gave %.0f W as %v", drawW, said)
}

func tenth(_, now site.Watts) site.Watts { return now / 10 }

func TestAMeterThatReadsATenthKeepsASealedSitesSwing(t *testing.T) {
	t.Parallel()
	run, _ := misread(t, withStore(true), tenth)
	if got := run.Judge(); !got.Held() {
		t.Error(got.Promises)
	}
}

func TestAMeterThatReadsATenthKeepsAnUnsealedSitesSwing(t *testing.T) {
	t.Parallel()
	run, _ := misread(t, `, "swing_seal": "off"`+withStore(true), tenth)
	got := run.Judge()
	openbug.Expect(t, "an unsealed site's band follows a meter that reads far too little", !got.Held(), "the feed swung by %.0f W", got.SwingW)
}

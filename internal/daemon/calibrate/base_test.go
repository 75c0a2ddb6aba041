package calibrate

import (
	"errors"
	"strings"
	"testing"
	"time"

	"splay/internal/base/device"
)

// withMeter runs a bench whose node draws 2 kW and 6% of its cards' draw beside them, and whose meter shows that through show.
func withMeter(t *testing.T, show func(watts float64) (float64, error)) (*Report, error) {
	t.Helper()
	bench, node := newBench(t, 1, "", rough, steady)
	bench.Cycles = 2
	bench.Meter = &Meter{device.MeterSpec{Every: time.Second, Error: 0.03}, func() (float64, error) {
		cardsW, _ := node.Draw()
		return show(2000 + 1.06*cardsW)
	}}
	return bench.Run()
}

func TestTheBaseThatIsPrintedCoversTheTrueOneUnderAMeterThatReadsLow(t *testing.T) {
	r, err := withMeter(t, func(watts float64) (float64, error) { return 0.97 * watts, nil })
	if err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	r.Print(&out)
	const trueW = 2336
	if most := r.Base.Most(); most < trueW || most > trueW+350 || !strings.Contains(out.String(), "\n  base_w: 2") {
		t.Errorf("the true base is %d W:\n%s", trueW, &out)
	}
}

func TestAMeterThatDoesNotFollowTheCardsGivesNoBase(t *testing.T) {
	for name, show := range map[string]func(float64) (float64, error){
		"frozen":        func(float64) (float64, error) { return 7000, nil },
		"of one supply": func(watts float64) (float64, error) { return watts / 2, nil },
		"unreadable":    func(float64) (float64, error) { return 0, errors.New("no answer") },
	} {
		if _, err := withMeter(t, show); err == nil || !strings.Contains(err.Error(), "node_meter: ") {
			t.Errorf("with a meter that is %s: %v", name, err)
		}
	}
}

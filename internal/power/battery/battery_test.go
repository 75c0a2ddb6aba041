package battery_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"splay/internal/power/battery"
)

func TestADescriptionIsRefusedByItsFault(t *testing.T) {
	sound := battery.Description{Units: 4, Power: 4e6, Joules: 8e7, Efficiency: 0.9, Lag: 2 * time.Millisecond}
	if err := sound.Check(); err != nil {
		t.Fatal(err)
	}
	for word, spoil := range map[string]func(*battery.Description){
		"units":      func(d *battery.Description) { d.Units = 1 },
		"power":      func(d *battery.Description) { d.Power = 0 },
		"energy":     func(d *battery.Description) { d.Joules = math.NaN() },
		"efficiency": func(d *battery.Description) { d.Efficiency = 90 },
		"lag":        func(d *battery.Description) { d.Lag = -1 },
		"charge":     func(d *battery.Description) { d.ChargeError = 2 },
	} {
		spoilt := sound
		spoil(&spoilt)
		if err := spoilt.Check(); err == nil || !strings.Contains(err.Error(), word) {
			t.Errorf("with bad %s: %v", word, err)
		}
	}
}

func TestAStoreIsCountedOnForWhatItSurelyHas(t *testing.T) {
	store := battery.Description{Units: 4, Power: 4e6, Joules: 8e7, Efficiency: 0.9, ChargeError: 0.05}
	for name, c := range map[string]struct {
		reading battery.Reading
		sure    battery.Allowance
		reason  battery.Reason
	}{
		"one unit is spare":          {battery.Reading{Units: 4, Charge: 0.5}, battery.Allowance{Take: 3e6, Give: 3e6}, battery.InUse},
		"so is one of those left":    {battery.Reading{Units: 3, Charge: 0.5}, battery.Allowance{Take: 2e6, Give: 2e6}, battery.InUse},
		"the last is not counted on": {battery.Reading{Units: 1, Charge: 0.5}, battery.Allowance{}, battery.NoSpare},
		"it may be fuller":           {battery.Reading{Units: 4, Charge: 0.8125}, battery.Allowance{Give: 3e6}, battery.Full},
		"it may be emptier":          {battery.Reading{Units: 4, Charge: 0.1875}, battery.Allowance{Take: 3e6}, battery.Empty},
		"it may have filled since":   {battery.Reading{Units: 4, Charge: 0.6875, Age: 2500 * time.Millisecond}, battery.Allowance{Give: 3e6}, battery.Full},
	} {
		if sure, reason := store.Sure(&c.reading); sure != c.sure || reason != c.reason {
			t.Errorf("%s: %+v, because %q", name, sure, reason)
		}
	}
}

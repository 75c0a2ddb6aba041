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

package battery_test

import (
	"testing"

	"splay/internal/power/battery"
)

func TestAWornStoreIsCountedOnForWhatItCanStillHold(t *testing.T) {
	store := battery.Description{Units: 4, Power: 4e6, Joules: 4e7, Efficiency: 0.9}
	whenNew, _ := store.Sure(&battery.Reading{Units: 4, Charge: 0.5})
	worn, _ := store.Sure(&battery.Reading{Units: 4, Charge: 0.5, Worn: 0.4})
	if whenNew.Take == 0 || worn != (battery.Allowance{}) {
		t.Errorf("new, it allows %+v; with 3 s of room and of charge, it allows %+v", whenNew, worn)
	}
}

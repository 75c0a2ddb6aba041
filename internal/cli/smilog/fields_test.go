package smilog

import "testing"

func TestWattsAreReadAsPeopleSpellThem(t *testing.T) {
	for _, cell := range []string{"1174.75 w", "1 174.75 W", "1\u00a0174,75", "1\u202f174,75\u00a0W", "1 174 750 mw", "1.17475 KW"} {
		if watts, err := parseWatts(cell, 1); err != nil || watts < 1174.74 || watts > 1174.76 {
			t.Errorf("%q is read as %v, %v", cell, watts, err)
		}
	}
	for _, cell := range []string{"11 74.75", "650.2 150.1", "1174 750", "1.2 MW", "300 K"} {
		if watts, err := parseWatts(cell, 1); err == nil {
			t.Errorf("%q is read as %v", cell, watts)
		}
	}
}

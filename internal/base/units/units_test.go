package units

import "testing"

func TestParseWatts(t *testing.T) {
	for text, want := range map[string]float64{
		"60MW": 60e6, "60 MW": 60e6, "57.5Mw": 57.5e6, "800KW": 8e5, "1.1kW": 1100, "1GW": 1e9, "6e7": 6e7, "60_000": 6e4, ".5M": 5e5, "700W": 700,
	} {
		if got, err := ParseWatts(text); got != want || err != nil {
			t.Errorf("%q: got %v, %v", text, got, err)
		}
	}
	for _, text := range []string{"", "MW", "-5MW", "57,5MW", "60,000", "60MWh", "60MVA", "NaN", "inf", "1e999", "0x10", "45mW", "45 mw", "45m"} {
		if got, err := ParseWatts(text); err == nil {
			t.Errorf("%q: got %v", text, got)
		}
	}
}

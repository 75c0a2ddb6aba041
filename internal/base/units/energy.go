package units

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

const joulesInWattHour = 3600

var energyForm = regexp.MustCompile(`(?i)^(.*?[\d.] ?[kmg]?)(wh|j)$`)

// ParseEnergy reads 2MWh, 500 kWh or 80MJ, and returns joules. A bare number could be either, so it is refused.
func ParseEnergy(text string) (float64, error) {
	if parts := energyForm.FindStringSubmatch(strings.TrimSpace(text)); parts != nil {
		amount, err := ParseWatts(parts[1])
		if strings.EqualFold(parts[2], "wh") {
			amount *= joulesInWattHour
		}
		if err == nil {
			return amount, nil
		}
	}
	return 0, fmt.Errorf("%q is not energy: write 2MWh, 500kWh or 80MJ, with no commas", text)
}

var partForm = regexp.MustCompile(`^(\d*\.?\d+) ?(%?)$`)

// ParsePart reads a part of a whole, as 90% or 0.9.
func ParsePart(text string) (float64, error) {
	if parts := partForm.FindStringSubmatch(strings.TrimSpace(text)); parts != nil {
		part, err := strconv.ParseFloat(parts[1], 64)
		if parts[2] == "%" {
			part /= 100
		}
		if err == nil && part <= 1 {
			return part, nil
		}
	}
	return 0, fmt.Errorf("%q is not a part of a whole: write 90%% or 0.9", text)
}

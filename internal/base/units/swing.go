package units

import (
	"errors"
	"fmt"
	"strings"

	"splay/internal/base/site"
)

// ParseSwingBudget reads watts above 0, or auto, for which it returns 0.
func ParseSwingBudget(text string) (float64, error) {
	if strings.TrimSpace(text) == "auto" {
		return 0, nil
	}
	budget, err := ParseWatts(text)
	if err != nil {
		return 0, fmt.Errorf("%w; for 3 U, write auto", err)
	}
	if budget == 0 {
		return 0, errors.New("must be above 0; for 3 U, write auto")
	}
	return budget, nil
}

// Argument spells watts as one word of a command line, such as 1.5MW.
func Argument(watts site.Watts) string { return strings.ReplaceAll(watts.String(), " ", "") }

// Package units reads power, spans of time and surge ratings as people write them.
package units

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"splay/internal/base/site"
)

var wattsForm = regexp.MustCompile(`(?i)^(\d[\d_]*(?:\.\d+)?(?:e\+?\d+)?|\.\d+) ?([kmg]?)w?$`)

// ParseWatts reads 60MW, 1.5 kW or 6e7. Case matters only in M, since m is a billion times less.
func ParseWatts(text string) (float64, error) {
	parts := wattsForm.FindStringSubmatch(strings.TrimSpace(text))
	if parts == nil {
		return 0, fmt.Errorf("%q is not power: write 60MW, 57.5MW, 800kW or a number of watts, with no commas", text)
	}
	if parts[2] == "m" {
		return 0, fmt.Errorf("%q would be milliwatts: for megawatts write %sMW", text, parts[1])
	}
	number, err := strconv.ParseFloat(strings.ReplaceAll(parts[1], "_", ""), 64)
	if err != nil {
		return 0, fmt.Errorf("%q is out of range", text)
	}
	return math.Round(number * map[string]float64{"": 1, "k": 1e3, "m": 1e6, "g": 1e9}[strings.ToLower(parts[2])]), nil
}

var daysForm = regexp.MustCompile(`^(\d{1,4})d(.*)$`)

// ParseSpan reads 500ms, 2h30m or 7d.
func ParseSpan(text string) (time.Duration, error) {
	days, rest := 0, strings.ReplaceAll(text, " ", "")
	if parts := daysForm.FindStringSubmatch(rest); parts != nil {
		days, _ = strconv.Atoi(parts[1])
		rest = "0s" + parts[2]
	}
	span, err := time.ParseDuration(rest)
	if span += time.Duration(days) * 24 * time.Hour; err != nil || span < 0 {
		return 0, fmt.Errorf("%q is not a span of time: write it with a unit, as in 30s, 2h30m or 7d", text)
	}
	return span, nil
}

var surgeForm = regexp.MustCompile(`(?i)^(\d+(?:\.\d+)?) ?[x×] ?(?:for )?(.+)$`)

// ParseSurge reads 1.25x10s, "1.25× for 10s" or none.
func ParseSurge(text string) (site.Surge, error) {
	if text = strings.TrimSpace(text); text == "none" {
		return site.Surge{}, nil
	}
	if parts := surgeForm.FindStringSubmatch(text); parts != nil {
		ratio, _ := strconv.ParseFloat(parts[1], 64) // one that is too large is infinite, which Check refuses
		if span, err := ParseSpan(parts[2]); err == nil && ratio > 0 {
			surge := site.Surge{Ratio: ratio, Duration: span}
			return surge, surge.Check()
		}
	}
	return site.Surge{}, fmt.Errorf("%q is not a rating: write a ratio and a time, as in 1.25x10s, or none", text)
}

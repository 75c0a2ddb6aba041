package remote

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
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

var (
	slurmTime = regexp.MustCompile(`^(?:(\d{1,4})-)?(\d{1,6})(?::(\d{1,2}))?(?::(\d{1,2}))?$`)
	daysForm  = regexp.MustCompile(`^(\d{1,4})d(.*)$`)
)

// parseTimeLimit reads a span with units, or one of Slurm's forms: MINUTES,
// MM:SS, HH:MM:SS, D-HH, D-HH:MM and D-HH:MM:SS.
func parseTimeLimit(text string) (time.Duration, error) {
	parts := slurmTime.FindStringSubmatch(text)
	if parts == nil {
		limit, err := parseSpan(text)
		if err != nil {
			return 0, fmt.Errorf("%q is not a time limit: write 90m, 2h30m, 3d, 1:30:00 or 2-12:00", text)
		}
		return limit, nil
	}
	units := []time.Duration{24 * time.Hour, time.Hour, time.Minute, time.Second}
	if parts[1] == "" && parts[4] == "" {
		units = []time.Duration{0, time.Minute, time.Second, 0}
	}
	var limit time.Duration
	for i, unit := range units {
		count, _ := strconv.Atoi(parts[i+1]) // a part left out is 0
		limit += time.Duration(count) * unit
	}
	return limit, nil
}

// parseSpan reads 500ms, 2h30m or 7d.
func parseSpan(text string) (time.Duration, error) {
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

// parseID reads the number of a job or a controller.
func parseID[N uint32 | uint64](what, text string) (N, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil || id == 0 || uint64(N(id)) != id {
		return 0, wrong("%s: %q is not a number from 1", what, text)
	}
	return N(id), nil
}

func parseJobs(args []string) ([]uint64, error) {
	ids := make([]uint64, len(args))
	for i, arg := range args {
		var err error
		if ids[i], err = parseID[uint64]("job", arg); err != nil {
			return nil, err
		}
	}
	return ids, nil
}

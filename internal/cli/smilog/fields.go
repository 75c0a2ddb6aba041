package smilog

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

func startsNumber(cell string) bool { return cell != "" && cell[0] >= '0' && cell[0] <= '9' }

const (
	// mostWatts is more than any accelerator draws.
	mostWatts = 20_000
	// A failed sensor reads 2³² − 1 mW, which is over failedWatts.
	failedWatts = 4e6
)

// groupingSpaces are the plain, the no-break and the narrow no-break space, with which some locales group thousands.
const groupingSpaces = " \u00a0\u202f"

var spacedThousands = regexp.MustCompile(`^\d{1,3}([` + groupingSpaces + `]\d{3})+([.,]\d+)?$`)

// parseWatts reads a power whose unit is so many watts, unless the cell names its
// own. It returns 0 for one that the driver could not give.
func parseWatts(cell string, unit float64) (float64, error) {
	if !strings.ContainsAny(cell, "0123456789") || cell[0] == '#' { // [N/A], [Not Supported], ERR!, #DIV/0!
		return 0, nil
	}
	number := strings.TrimRight(cell, "KkmWw")
	if suffix := cell[len(number):]; suffix != "" {
		unit = powerUnits[strings.ToLower(suffix)]
	}
	number = strings.TrimSpace(number)
	if strings.ContainsAny(number, groupingSpaces) && spacedThousands.MatchString(number) {
		number = strings.Join(strings.Fields(number), "")
	}
	// nvidia-smi gives two decimals, so a separator before three digits groups thousands.
	if last := strings.LastIndexAny(number, ".,"); last >= 0 && number[last] == ',' {
		if len(number)-last == 4 && !strings.Contains(number, ".") {
			return 0, fmt.Errorf("%.40q may have a decimal comma or a thousands separator; save it with a point", cell)
		}
		number = strings.ReplaceAll(number[:last], ".", "") + "." + number[last+1:]
	}
	value, err := strconv.ParseFloat(strings.ReplaceAll(number, ",", ""), 64)
	if err != nil || unit == 0 {
		return 0, fmt.Errorf("%.40q is not a number of watts", cell)
	}
	return max(value*unit, 0), nil
}

// Each of these also takes a fraction of a second.
var dateLayouts = []string{
	"2006/01/02 15:04:05", time.RFC3339, time.DateTime, "2006-01-02T15:04:05", "2006-01-02 15:04:05Z07:00", "2006/1/2 15:04:05",
	"20060102 15:04:05", "2006-01-02T15:04:05Z0700", time.ANSIC,
}

// A number between these is of seconds since the Unix epoch: 2001 to 2096.
const earliest, latest = 1e9, 4e9

func parseDate(cell string) (time.Duration, bool) {
	for _, layout := range dateLayouts {
		if t, err := time.Parse(layout, cell); err == nil && t.Unix() >= 0 && t.Unix() < latest {
			return time.Duration(t.UnixNano()), true
		}
	}
	return 0, false
}

// clock reads a log's times, and remembers what they leave open.
type clock struct {
	undated  bool          // some time has no date
	unitless bool          // some time was a count in no stated unit, and was taken as seconds
	last     time.Duration // the latest time of day, with the midnights before it
	local    localDates
}

// parse reads a date and time, a time of day, Unix time in any unit, or a count of ticks since logging began.
func (c *clock) parse(cell string, tick time.Duration) (time.Duration, error) {
	if number, err := strconv.ParseFloat(strings.Replace(cell, ",", ".", 1), 64); err == nil {
		for unit := time.Second; unit >= time.Nanosecond; unit /= 1000 {
			if seconds := number * unit.Seconds(); seconds >= earliest && seconds < latest && (tick == 0 || tick == unit) {
				return time.Duration(number * float64(unit)).Round(time.Microsecond), nil
			}
		}
		unit := cmp.Or(tick, time.Second)
		if number >= 0 && number*unit.Seconds() < earliest {
			c.undated, c.unitless = true, tick == 0
			return time.Duration(number * float64(unit)).Round(time.Microsecond), nil
		}
	} else if at, ok := parseDate(cell); ok {
		return at, nil
	} else if at, ok := c.local.read(cell); ok {
		return at, nil
	} else if at, ok := parseDate("1970/01/01 " + cell); ok {
		const day = 24 * time.Hour
		c.undated, c.last = true, at+max((c.last-at).Round(day), 0)
		return c.last, nil
	}
	return 0, fmt.Errorf("timestamp: %.40q is not a date and time with seconds, like 2024/05/31 14:03:07.250", cell)
}

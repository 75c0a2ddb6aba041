package site

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// The log stores lists of nodes as they were written, so a list that this file once took must keep its meaning.

// ErrTooMany reports a range that stands for more than its reader allows.
var ErrTooMany = errors.New("names too many")

var (
	rangeForm = regexp.MustCompile(`^(\d{1,64})(?:-(\d{1,64})(?::(\d{1,9}))?)?$`)
	// bracketed is the ranges within a name.
	bracketed = regexp.MustCompile(`\[([\d,: -]+)\]`)
	// listItem is a run of text up to a comma or a space that is outside any brackets.
	listItem = regexp.MustCompile(`(?:\[[^\[\]]*\]|[^,\s\p{Z}])+`)
)

// EachIndex reads ranges as Slurm writes them, such as 0-99, 1,3,5 or 0-90:10. It gives take each
// index, and the number of digits that its range begins with. It refuses more than most indexes.
// An index has 64 bits, as in Slurm's lists of hosts, whose names may end in an address or a serial number.
func EachIndex(ranges string, most int, take func(index uint64, digits int)) error {
	for part := range strings.SplitSeq(ranges, ",") {
		parts := rangeForm.FindStringSubmatch(strings.TrimSpace(part))
		if parts == nil {
			return fmt.Errorf("%.40q is not a number or a range: write 0-99, 1,3,5 or 0-90:10", part)
		}
		first, firstErr := strconv.ParseUint(parts[1], 10, 64)
		last, lastErr := strconv.ParseUint(cmp.Or(parts[2], parts[1]), 10, 64)
		if firstErr != nil || lastErr != nil {
			return fmt.Errorf("%.40q has a number that is too large", part)
		}
		step, _ := strconv.ParseUint(cmp.Or(parts[3], "1"), 10, 64)
		if last < first || step == 0 {
			return fmt.Errorf("%q must rise, by a step of at least 1", part)
		}
		steps := (last - first) / step
		if steps >= uint64(max(most, 0)) {
			return fmt.Errorf("%.40q %w", ranges, ErrTooMany)
		}
		most -= int(steps) + 1
		for i := range steps + 1 {
			take(first+i*step, len(parts[1]))
		}
	}
	return nil
}

// ExpandName returns the names that a pattern such as gpu[01-12,20] or r[1-2]n[01-16] stands for,
// unless they are more than most. Leading zeros are kept.
func ExpandName(pattern string, most int) ([]string, error) {
	names := []string{""}
	for rest := pattern; rest != ""; {
		plain, numbers := rest, []string{""}
		rest = ""
		if at := bracketed.FindStringSubmatchIndex(plain); at != nil {
			numbers = nil
			err := EachIndex(plain[at[2]:at[3]], most/len(names), func(index uint64, digits int) {
				numbers = append(numbers, fmt.Sprintf("%0*d", digits, index))
			})
			if err != nil {
				return nil, err
			}
			plain, rest = plain[:at[0]], plain[at[1]:]
		}
		longer := make([]string, 0, len(names)*len(numbers))
		for _, name := range names {
			for _, number := range numbers {
				longer = append(longer, name+plain+number)
			}
		}
		names = longer
	}
	if len(names) > most {
		return nil, fmt.Errorf("%.40q %w", pattern, ErrTooMany)
	}
	return names, nil
}

// SplitNames returns the patterns of a list, which commas or spaces part.
func SplitNames(list string) []string { return listItem.FindAllString(list, -1) }

package remote

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"splay/internal/base/bounded"
	"splay/internal/base/site"
	"splay/internal/base/units"
	"splay/internal/cluster/state"
)

var slurmTime = regexp.MustCompile(`^(?:(\d{1,4})-)?(\d{1,6})(?::(\d{1,2}))?(?::(\d{1,2}))?$`)

// parseTimeLimit reads a span with units, or one of Slurm's forms: MINUTES,
// MM:SS, HH:MM:SS, D-HH, D-HH:MM and D-HH:MM:SS.
func parseTimeLimit(text string) (time.Duration, error) {
	parts := slurmTime.FindStringSubmatch(text)
	if parts == nil {
		limit, err := units.ParseSpan(text)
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

// readInput reads the file that an argument names, or stdin if that is "-". It also returns what to call it in an error.
func readInput(path string, stdin io.Reader, limit int64) (data []byte, name string, err error) {
	if path == "-" {
		name = "standard input"
		data, err = bounded.Read(name, stdin, limit)
		return data, name, err
	}
	data, err = bounded.ReadFile(path, limit)
	return data, path, err
}

// parseID reads the number of a job or a controller.
func parseID[N uint32 | uint64](what, text string) (N, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil || id == 0 || uint64(N(id)) != id {
		return 0, wrong("%s: %q is not a number from 1", what, text)
	}
	return N(id), nil
}

// idRange is the ids from first to last.
type idRange struct{ first, last uint64 }

func (r idRange) String() string { return fmt.Sprint(r.first, when(r.last != r.first, "-%d", r.last)) }

// parseJobs reads ids, and ranges of them such as 12-40.
func parseJobs(args []string) ([]idRange, error) {
	ids := make([]idRange, len(args))
	for i, arg := range args {
		first, last, isRange := strings.Cut(arg, "-")
		if !isRange || first == "" {
			first, last = arg, arg
		}
		var err error
		if ids[i].first, err = parseID[uint64]("job", first); err != nil {
			return nil, err
		}
		if ids[i].last, err = parseID[uint64]("job", last); err != nil {
			return nil, err
		}
		if ids[i].last < ids[i].first {
			return nil, wrong("job: the range %s runs backward", arg)
		}
	}
	return ids, nil
}

// maxArrayIndex is the highest index that an array can be given.
const maxArrayIndex = 999_999_999

// parseArray returns an array's indexes in rising order, or none for no text.
func parseArray(text string) (indexes []uint32, err error) {
	if text == "" {
		return nil, nil
	}
	text, _, _ = strings.Cut(text, "%") // which begins its limit
	var highest uint64
	err = site.EachIndex(text, state.MaxArray, func(index uint64, _ int) {
		indexes = append(indexes, uint32(index))
		highest = max(highest, index)
	})
	if highest > maxArrayIndex {
		return nil, fmt.Errorf("the index %d is too large; the limit is %d", highest, maxArrayIndex)
	}
	if errors.Is(err, site.ErrTooMany) {
		err = fmt.Errorf("%w jobs; the limit is %d", err, state.MaxArray)
	}
	slices.Sort(indexes)
	return slices.Compact(indexes), err
}

// parseNodes expands names such as gpu[01-12,20].
func parseNodes(args []string) (names []string, err error) {
	for _, arg := range args {
		more, err := site.ExpandName(arg, state.MaxNodes)
		if err != nil {
			return nil, wrong("node: %v", err)
		}
		names = append(names, more...)
	}
	return names, nil
}

var bytesForm = regexp.MustCompile(`(?i)^(\d{1,9}(?:\.\d+)?) ?(?:([kmgt])(?:i?b|i)?)?$`)

// parseBytes reads 512M or 1.5GiB, in powers of 1,024. As in Slurm, a bare number is of MiB. No text is 0.
func parseBytes(text string) (uint64, error) {
	parts := bytesForm.FindStringSubmatch(cmp.Or(strings.TrimSpace(text), "0"))
	if parts == nil {
		return 0, fmt.Errorf("%q is not a size: write 512M, 64G or 1.5T", text)
	}
	number, _ := strconv.ParseFloat(parts[1], 64)
	unit := 1 << (10 * (1 + strings.Index("kmgt", strings.ToLower(cmp.Or(parts[2], "m")))))
	return uint64(min(math.Ceil(number*float64(unit)), 1<<62)), nil
}

package wiring

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

var (
	// item is a run of text up to a comma or a space that is outside any brackets.
	item      = regexp.MustCompile(`(?:\[[^\]]*\]|\{[^}]*\}|[^,\s\p{Z}])+`)
	brackets  = regexp.MustCompile(`\[[^\[\]{}]*\]|\{[^\[\]{}]*\}`)
	rangeForm = regexp.MustCompile(`^\s*(\d{1,9})\s*(?:(?:-|–|\.\.|:)\s*(\d{1,9}))?\s*$`)
)

// Expand returns the names that a list stands for, unless they are more than most. Commas or spaces
// part its items. Each may have ranges as Slurm, a shell or Ansible writes them, and leading zeros are kept:
//
//	gpu[001-004,007]  r[1-2]n[01-16]  gpu{01..16}  gpu[01:16]
func Expand(list string, most int) (names []string, err error) {
	items := []string{list}
	if strings.ContainsFunc(list, func(r rune) bool { return r == ',' || r <= ' ' || r > '~' }) {
		items = item.FindAllString(list, -1)
	}
	for _, text := range items {
		more, err := expandItem(text, most-len(names))
		if err != nil {
			return nil, fmt.Errorf("%.64q: %w", text, err)
		}
		names = append(names, more...)
	}
	return names, nil
}

var errTooMany = fmt.Errorf("the file names over %d nodes, which is the limit", MaxNodes)

func expandItem(text string, most int) ([]string, error) {
	names := []string{""}
	for text != "" {
		plain, numbers := text, []string{""}
		if text = ""; strings.ContainsAny(plain, "[{") {
			if at := brackets.FindStringIndex(plain); at != nil {
				var err error
				if numbers, err = expandNumbers(plain[at[0]+1:at[1]-1], most/len(names)); err != nil {
					return nil, err
				}
				plain, text = plain[:at[0]], plain[at[1]:]
			}
		}
		if strings.ContainsAny(plain, "[]{}") {
			return nil, fmt.Errorf("its brackets do not match")
		}
		longer := make([]string, 0, len(names)*len(numbers))
		for _, name := range names {
			for _, number := range numbers {
				longer = append(longer, name+plain+number)
				if err := checkName(longer[len(longer)-1]); err != nil {
					return nil, err
				}
			}
		}
		names = longer
	}
	if len(names) > most {
		return nil, errTooMany
	}
	return names, checkName(names[0])
}

func expandNumbers(ranges string, most int) (numbers []string, err error) {
	for text := range strings.SplitSeq(ranges, ",") {
		ends := rangeForm.FindStringSubmatch(text)
		if ends == nil {
			return nil, fmt.Errorf("%.32q is not a number, or a range such as 01-16", text)
		}
		if ends[2] == "" {
			ends[2] = ends[1]
		}
		first, _ := strconv.Atoi(ends[1])
		last, _ := strconv.Atoi(ends[2])
		switch {
		case last < first:
			return nil, fmt.Errorf("the range %s runs backwards", text)
		case len(numbers)+last-first >= most:
			return nil, errTooMany
		}
		for n := first; n <= last; n++ {
			digits := strconv.Itoa(n)
			numbers = append(numbers, strings.Repeat("0", max(len(ends[1])-len(digits), 0))+digits)
		}
	}
	return numbers, nil
}

package site

import (
	"fmt"
	"regexp"
	"strconv"
)

// MaxEarlierBegins is for how many days a submission with a time of day can be repeated with its key.
const MaxEarlierBegins = 7

// PathVariable is the variable of a job's environment that names directories to put before its node's PATH.
const PathVariable = "SPLAY_PATH"

// UmaskVariable is the variable of a job's environment that gives its umask, in octal. UsualUmask is the least without it,
// and LeastUmask the least that a client passes unasked.
const (
	UmaskVariable = "SPLAY_UMASK"
	UsualUmask    = 0o022
	LeastUmask    = 0o002
)

// LogName is what the name of a task's log file can be made of.
type LogName struct {
	// Array is the first job of the task's array, or its own job if it has none.
	Job, Array  JobID
	Index, Rank uint32
	Node, User  string
}

var logSymbol = regexp.MustCompile(`%(\d{0,2})(.?)`)

// Expand replaces a pattern's symbols, which are Slurm's. A width, as in %4a, pads a number with zeros.
func (n LogName) Expand(pattern string) (name string, err error) {
	name = logSymbol.ReplaceAllStringFunc(pattern, func(symbol string) string {
		parts := logSymbol.FindStringSubmatch(symbol)
		width, _ := strconv.Atoi(parts[1]) // 0 if there is none
		pad := func(number any) string { return fmt.Sprintf("%0*d", width, number) }
		switch parts[2] {
		case "j":
			return pad(n.Job)
		case "A":
			return pad(n.Array)
		case "a":
			return pad(n.Index)
		case "n", "t":
			return pad(n.Rank)
		case "N":
			return n.Node
		case "u":
			return n.User
		case "%":
			return "%"
		}
		err = fmt.Errorf("%q is none of %%j (job), %%A (array), %%a (index), %%n (rank), %%N (node), %%u (user) and %%%%", symbol)
		return symbol
	})
	return name, err
}

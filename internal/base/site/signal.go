package site

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Signal is one that a user may have sent to a job, by its number on Linux. The zero Signal is none.
type Signal uint8

// signalNames are by number. A gap is a signal that a job cannot be sent: the kernel keeps it for faults, or it
// would suspend the job while that holds its watts. KILL is what `splay cancel --now` sends.
var signalNames = [...]string{1: "HUP", 2: "INT", 3: "QUIT", 6: "ABRT", 10: "USR1", 12: "USR2", 14: "ALRM", 15: "TERM", 18: "CONT", 23: "URG", 24: "XCPU", 28: "WINCH"}

// ParseSignal reads a name such as USR1 or SIGUSR1, in either case, or a number.
func ParseSignal(text string) (Signal, error) {
	name := strings.TrimPrefix(strings.ToUpper(text), "SIG")
	for number, known := range signalNames {
		if known != "" && (name == known || text == strconv.Itoa(number)) {
			return Signal(number), nil
		}
	}
	names := slices.DeleteFunc(slices.Clone(signalNames[:]), func(name string) bool { return name == "" })
	return 0, fmt.Errorf("%.32q is none of %s", text, strings.Join(names, ", "))
}

// Known reports whether a job may be sent the signal.
func (s Signal) Known() bool { return s.String() != "" }

// String returns the name without SIG, or "" for a signal that is not known.
func (s Signal) String() string {
	if int(s) >= len(signalNames) {
		return ""
	}
	return signalNames[s]
}

// KnownSignals are those that a job may be sent. Their places in the list are stored, so a new one goes at its end.
var KnownSignals = [...]Signal{1, 2, 3, 6, 10, 12, 14, 15, 18, 23, 24, 28}

package cli

import (
	"errors"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"splay/internal/base/units"
)

var (
	// freeText are the flags that may be empty. For any other, a variable that a script forgot to set would pass for the default, and widen an order.
	freeText = []string{"reason", "name", "search", "sound", "down"}
	// scopes are the flags that say what a command applies to. A second would otherwise replace the first in silence.
	scopes = []string{"exclude", "nodelist", "on", "feeder", "node", "beneath", "under", "job", "user", "array"}
)

// checked is a flag whose text first passes through a function.
type checked struct {
	pflag.Value
	check func(text string) (string, error)
}

func (c checked) Set(text string) error {
	text, err := c.check(text)
	if err != nil {
		return err
	}
	return c.Value.Set(text)
}

// checkValues has every flag of a command, and of those beneath it, refuse what it would misread.
func checkValues(cmd *cobra.Command) {
	cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if slices.Contains([]string{"string", "stringSlice", "duration"}, flag.Value.Type()) || slices.Contains(scopes, flag.Name) {
			flag.Value = checked{flag.Value, func(text string) (string, error) { return checkValue(flag, text) }}
			if flag.DefValue == "[]" || flag.DefValue == "0s" { // the library leaves these out of the help only for its own types
				flag.DefValue = ""
			}
		}
	})
	for _, child := range cmd.Commands() {
		checkValues(child)
	}
}

func checkValue(flag *pflag.Flag, text string) (string, error) {
	kind := flag.Value.Type()
	repeats := strings.HasSuffix(kind, "Slice") || strings.HasSuffix(kind, "Array")
	switch {
	case strings.TrimSpace(text) == "" && !slices.Contains(freeText, flag.Name):
		return "", errors.New("flags need a value, so leave this one out or give it one")
	case flag.Changed && !repeats && slices.Contains(scopes, flag.Name):
		return "", errors.New("it may be given only once")
	case kind == "duration":
		span, err := units.ParseSpan(text)
		return span.String(), err
	case kind == "stringSlice":
		items := strings.Split(text, ",")
		for i, item := range items {
			items[i] = strings.TrimSpace(item)
		}
		return strings.Join(items, ","), nil
	}
	return text, nil
}

package cli

import (
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"splay/internal/base/yamlfile"
)

// wholeNumber matches the types of flag for which the library would read 010 as octal.
var wholeNumber = regexp.MustCompile(`^u?int\d*$`)

// decimal is a flag that reads a whole number as a configuration file does.
type decimal struct{ pflag.Value }

func (d decimal) Set(text string) error { return d.Value.Set(yamlfile.Unpad(text)) }

// readAsDecimal makes 010 mean 10 in every flag of a command and of those beneath it.
func readAsDecimal(cmd *cobra.Command) {
	cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if wholeNumber.MatchString(flag.Value.Type()) {
			flag.Value = decimal{flag.Value}
		}
	})
	for _, child := range cmd.Commands() {
		readAsDecimal(child)
	}
}

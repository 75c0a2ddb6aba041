package cli

import (
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestNoFlagReadsALeadingZeroAsOctal(t *testing.T) {
	tried := 0
	var try func(*cobra.Command)
	try = func(cmd *cobra.Command) {
		cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if kind := flag.Value.Type(); !strings.Contains(kind, "int") && !strings.Contains(kind, "float") {
				return
			}
			tried++
			for text, want := range map[string]string{"010": "10", "0098": "98"} {
				if err := flag.Value.Set(text); err != nil || !strings.Contains(flag.Value.String(), want) {
					t.Errorf("%s --%s %s is read as %s, %v", cmd.CommandPath(), flag.Name, text, flag.Value, err)
				}
			}
		})
		for _, child := range cmd.Commands() {
			try(child)
		}
	}
	if try(rootCommand(io.Discard)); tried < 30 {
		t.Errorf("only %d flags were tried", tried)
	}
}

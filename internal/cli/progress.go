package cli

import (
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"
)

// progressLine shows how far something has come: in place on a terminal, and
// otherwise as a line now and then.
type progressLine struct {
	to       io.Writer
	terminal bool
	last     time.Time
}

func newProgressLine(cmd *cobra.Command) *progressLine {
	file, isFile := cmd.ErrOrStderr().(*os.File)
	return &progressLine{cmd.ErrOrStderr(), isFile && term.IsTerminal(int(file.Fd())), time.Now()}
}

func (p *progressLine) show(format string, args ...any) {
	every, end := 10*time.Second, "\n"
	if p.terminal {
		every, end = 200*time.Millisecond, "\x1b[K\r"
	}
	if time.Since(p.last) >= every {
		p.last = time.Now()
		fmt.Fprintf(p.to, format+end, args...)
	}
}

func (p *progressLine) clear() {
	if p.terminal {
		fmt.Fprint(p.to, "\x1b[K")
	}
}

package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAnalyzeRefusesALogTwiceOrPacked(t *testing.T) {
	sh := newShell(t)
	sh.expect("analyze analyze.go ./analyze.go", exitBadInput, "the same log")
	sh.expect("analyze none.csv other.csv", exitBadInput, "no such file")
	sh.stdin = "\x1f\x8b\x08"
	sh.expect("analyze -", exitBadInput, "compressed")
}

func TestAnInterruptedRunSaysSo(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var said strings.Builder
	code := Run(ctx, []string{"sim", "../../scenarios/small.json", "--out", t.TempDir()}, nil, &said, &said)
	if code != exitInterrupted || said.String() != "splay: interrupted\n" {
		t.Errorf("exit %d, and said %q", code, &said)
	}
}

func TestAnalyzeIsToldWhichFilesAreOneNodes(t *testing.T) {
	sh, dir := newShell(t), t.TempDir()
	for name, from := range map[string]int{"n1.csv.1": 0, "n1.csv": 580} {
		text := "time,power_w\n"
		for i := from; i < from+600; i++ {
			text += fmt.Sprintf("%d,%d\n", 1_700_000_000_000+100*i, 600-400*(i%20/14))
		}
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	t.Chdir(dir)
	sh.expect("analyze n1.csv n1.csv.1", exitBadInput, "--node NAME=n1.csv.1,n1.csv")
	sh.expect("analyze ./n1.csv --node n1=n1.csv.1,n1.csv", 0, "draw 480 W")
	sh.expect("analyze --node n1=n1.csv*", 0, "draw 480 W")
	sh.expect("analyze --separate n1.csv n1.csv.1", 0, "n1.csv.1 ")
	sh.expect("analyze --node n1=n1.csv --node n2=n1.*", exitBadInput, "both n1 and n2")
	sh.expect("analyze --node n1=none", exitBadInput, "no file matches")
	sh.expect("analyze", exitBadInput, "at least one log")
}

package layers

import (
	"os"
	"os/exec"
	"regexp"
	"testing"
)

var (
	// fused finds the line of each multiplication that the compiler has joined with an addition.
	fused = regexp.MustCompile(`/internal/(\S+\.go:\d+)\S*\)\s+FN?M(?:ADD|SUB)`)
	// replicated matches the code whose results the applier decides by.
	replicated = regexp.MustCompile(`^(cluster/state/|base/site/|power/wiring/|power/curtail/|power/corridor/contract\.go)`)
	// harmless matches the one such file whose results are stored, and decide nothing there.
	harmless = regexp.MustCompile(`^cluster/state/use\.go`)
)

// For arm64, Go may compute x*y + z with one rounding, where amd64 rounds twice. Controllers of both
// kinds apply one log, and a backup moves between them, so they must agree to the watt.
func TestTheApplierRoundsAlikeOnEveryProcessor(t *testing.T) {
	build := exec.CommandContext(t.Context(), "go", "build", "-gcflags=splay/...=-S", "splay/internal/cluster/state")
	build.Env = append(os.Environ(), "GOARCH=arm64", "CGO_ENABLED=0")
	assembly, err := build.CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%.2000s", err, assembly)
	}
	lines := map[string]bool{}
	for _, match := range fused.FindAllSubmatch(assembly, -1) {
		lines[string(match[1])] = true
	}
	if len(lines) == 0 {
		t.Fatal("nothing is fused even in the estimators, so the pattern no longer fits the compiler's output")
	}
	for line := range lines {
		if replicated.MatchString(line) && !harmless.MatchString(line) {
			t.Errorf("%s rounds differently on arm64: write float64(x*y) + z", line)
		}
	}
}

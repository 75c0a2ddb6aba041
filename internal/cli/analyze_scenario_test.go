package cli

import (
	"fmt"
	"path/filepath"
	"testing"
)

func TestALogBecomesAScenarioThatReplacesNoFile(t *testing.T) {
	sh, dir := newShell(t), t.TempDir()
	sh.stdin = "time_s,power_w\n"
	for i := range 600 {
		sh.stdin += fmt.Sprintf("%.1f,%d\n", float64(i)/10, []int{600, 600, 600, 150}[i/10%4])
	}
	line := "analyze - --scenario " + filepath.Join(dir, "site.json")
	sh.expect(line, exitBadInput, "--cap")
	sh.expect("analyze - --cap 1MW", exitBadInput, "--scenario")
	sh.expect(line+" --cap 2kW --nodes 4", 0, "4 busy GPUs", "(--peak)")
	sh.expect(line+" --cap 2kW", exitBadInput, "file exists")
	sh.expect(fmt.Sprintf("compare %s/site.json --gain --seeds 1 --out %[1]s", dir), 0, "static 4 4", "at the static cap's speed")
}

package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestThePythonClientOutlastsAFrozenLeader(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("python3 is not installed")
	}
	f := newFive(t, 3)
	f.awaitVoters(3)
	node := &single{shell: f.shell, address: strings.Join(f.addresses[:3], `", "`)}
	node.token("enrol", "enrol")
	node.agent("n")
	f.shows("nodes", "ready")

	source := must(filepath.Abs("../../python"))
	script := exec.CommandContext(t.Context(), "python3", "-B", filepath.Join(source, "tests/live_client.py"))
	for id := 1; id <= 3; id++ {
		script.Args = append(script.Args, fmt.Sprint(f.running[id].cmd.Process.Pid))
	}
	script.Dir = f.dir
	script.Env = append(os.Environ(), "PYTHONPATH="+source, "SPLAY_CONTROLLERS="+strings.Join(f.addresses, ","),
		"SPLAY_CA_FILE=splay/ca.pem", "SPLAY_TOKEN_FILE=splay/operator.token")
	if output, err := script.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

package adopt

import (
	"fmt"
	"os/exec"
	"testing"
)

// The test is the agent, a shell its guard, and the shell's child is on a card.
func TestAGuardsFillerIsNoWork(t *testing.T) {
	for name, want := range map[string]bool{"filler": true, "python3": false} {
		guard := exec.CommandContext(t.Context(), "sh", "-c", `sh -c 'printf %s "$0" >/proc/$$/comm; echo $$; read -r _' "$0"; exit 0`, name)
		hold, _ := guard.StdinPipe()
		output, _ := guard.StdoutPipe()
		if err := guard.Start(); err != nil {
			t.Fatal(err)
		}
		var pid int
		if _, err := fmt.Fscan(output, &pid); err != nil || isGuard(statOf(pid)) != want {
			t.Errorf("a grandchild named %s is splay's own: %t, %v", name, !want, err)
		}
		_ = hold.Close()
		_ = guard.Wait()
	}
}

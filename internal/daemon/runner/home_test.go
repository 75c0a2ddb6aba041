package runner

import (
	"os"
	"path/filepath"
	"testing"

	"splay/internal/power/wire"
)

func TestEachUserHasAHomeThatOnlyTheyCanWrite(t *testing.T) {
	if os.Geteuid() != 0 || !hasPrivateIDs() {
		t.Skip("only root runs jobs under ids of their own")
	}
	homes := filepath.Join(t.TempDir(), "homes")
	as := func(user, script string) Spec { return Spec{User: user, Command: []string{"sh", "-ec", script}} }
	r := newRig(t, as("ada", `echo kept >~/cache; echo ~ >where`), func(c *Config) { c.Homes = homes })
	r.expectEnd(wire.TaskDone, 0)
	r.next(as("bob", `touch ~/own; ! cat "$(cat where)/cache"`))
	r.expectEnd(wire.TaskDone, 0)
	r.next(as("ada", `cat ~/cache`))
	r.expectEnd(wire.TaskDone, 0)
	r.expectOutput("kept")

	elsewhere := as("ada", `test ~ = /srv/ada`)
	elsewhere.Env = map[string]string{"HOME": "/srv/ada"}
	r.next(elsewhere)
	r.expectEnd(wire.TaskDone, 0)
}

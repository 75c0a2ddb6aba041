package runner

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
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

func TestADirectoryThatIsNamedForHomesKeepsItsMode(t *testing.T) {
	for mode, want := range map[os.FileMode]string{0o755: "", 0o700: "can enter", 0o777 | os.ModeSticky: "can write"} {
		c := Config{Homes: t.TempDir()}
		must(t, errors.Join(os.Chmod(filepath.Dir(c.Homes), 0o755), os.Chmod(c.Homes, mode)))
		home, refusal := c.spareHome(&ids{UID: os.Geteuid(), GID: os.Getegid()})
		info, err := os.Stat(c.Homes)
		must(t, err)
		if info.Mode() != mode|os.ModeDir || !strings.Contains(fmt.Sprint(refusal), want) || (home == "") != (want == "can write") {
			t.Errorf("%v has become %v, and gives %q, %v", mode, info.Mode(), home, refusal)
		}
	}
}

func TestALogsNameMayBeginAtHome(t *testing.T) {
	spec := shell("echo kept")
	spec.LogFile, spec.Env = "~/logs/out", map[string]string{"HOME": "home"}
	r := newRig(t, spec)
	r.expectEnd(wire.TaskDone, 0)
	if text, err := os.ReadFile(filepath.Join(r.scratch, "home/logs/out")); string(text) != "kept\n" {
		t.Errorf("the file has %q, %v", text, err)
	}
}

func TestTheSubmittersDirectoriesComeFirstEvenIfTheAgentHasThem(t *testing.T) {
	t.Setenv("PATH", "/usr/bin:/opt/conda/bin")
	if got := pathWith("/opt/conda/bin:/tools"); got != "/opt/conda/bin:/tools:/usr/bin" {
		t.Errorf("PATH is %s", got)
	}
}

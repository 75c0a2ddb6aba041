package runner

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"splay/internal/base/auth"
	"splay/internal/power/wire"
)

func as(user string, spec Spec) Spec {
	spec.User = user
	return spec
}

func needRoot(t *testing.T) {
	if os.Geteuid() != 0 || !hasPrivateIDs() {
		t.Skip("only root can change accounts")
	}
}

func TestAJobCannotReadTheAgentsFiles(t *testing.T) {
	needRoot(t)
	spec := shell(`id -u; id -G; ls /proc/self/fd | xargs; [ ! -r "$TASKS" ] && [ ! -r /proc/$PPID/cwd ]`)
	spec.Env = map[string]string{}
	r := newRig(t, as("alice", spec), func(c *Config) { spec.Env["TASKS"] = c.Dir })
	r.expectEnd(wire.TaskDone, 0)
	r.expectOutput(fmt.Sprintf("%d\n%[1]d\n0 1 2 3\n", auth.PrivateID("alice"))) // the last is ls's own

	if _, err := Open(Config{Dir: t.TempDir(), User: "root"}); err == nil {
		t.Error("root is accepted as the job user")
	}
	if _, err := (&Config{User: Submitter}).account("daemon"); err == nil {
		t.Error("a submitter may be a system account")
	}
}

func TestANamedAccountIsUsed(t *testing.T) {
	needRoot(t)
	r := newRig(t, as("alice", shell("id -un")), func(c *Config) { c.User = "nobody" })
	r.expectEnd(wire.TaskDone, 0)
	r.expectOutput("nobody\n")
}

func TestUsersAreKeptApartByDefault(t *testing.T) {
	needRoot(t)
	r := newRig(t, as("alice", shell("echo $$; exec sleep 600")))
	hers := r.task
	reach := shell(fmt.Sprintf(`exec 2>/dev/null
		cat /proc/%[1]d/environ >/dev/null && echo read; true >/proc/%[1]d/fd/1 && echo write; kill -0 %[1]d && echo signal; true`, r.pids(1)[0]))
	for user, want := range map[string]string{"bob": "", "alice": "read\nwrite\nsignal\n"} {
		r.next(as(user, reach), hers)
		if r.expectEnd(wire.TaskDone, 0); r.output() != want {
			t.Errorf("to alice's job, %s's could %q; want %q", user, r.output(), want)
		}
	}
}

func TestAPrivateIDIsStableAndNeverShared(t *testing.T) {
	// Users' files carry this number.
	if id := auth.PrivateID("alice"); id != 1935540399 {
		t.Errorf("alice's id is now %d", id)
	}
	c := &Config{Dir: t.TempDir()}
	must(t, os.Symlink("user:namesake", filepath.Join(c.Dir, fmt.Sprint("uid-", auth.PrivateID("bob")))))
	if _, err := c.privateAccount("bob"); !errors.Is(err, ErrAccount) || !strings.Contains(err.Error(), "namesake") {
		t.Errorf("with his id taken, bob gets %v", err)
	}
}

func TestWithoutRootOnlyTrustedUsersRunCommands(t *testing.T) {
	for _, c := range []struct {
		config Config
		user   string
		runs   bool
	}{
		{Config{}, "admin", false},
		{Config{}, "", false},
		{Config{Owner: "admin"}, "admin", true},
		{Config{Owner: "admin"}, "guest", false},
		{Config{SameUser: true}, "guest", true},
	} {
		if _, err := c.config.ownAccount(c.user); (err == nil) != c.runs {
			t.Errorf("owner %q, same user %v: %q gets %v", c.config.Owner, c.config.SameUser, c.user, err)
		}
	}
}

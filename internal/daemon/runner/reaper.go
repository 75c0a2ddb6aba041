package runner

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// Any process of splay's can be killed, so the last resort is a service that systemd starts again if it is. A task's warden
// and supervisor share a lock on the task's directory. Its reaper waits for that lock, and then kills the task's
// cgroup. After an ordinary end the cgroup is gone, and the reaper only exits.
//
// Stopping the service kills nothing, so a shutdown still ends tasks through their supervisors.

// reaperPatience is how long a start waits for systemd.
const reaperPatience = 5 * time.Second

// SystemdRun returns the value of [Config.SystemdRun] for this process: nil unless systemd runs it as root.
func SystemdRun() []string {
	if os.Getenv("INVOCATION_ID") == "" || os.Geteuid() != 0 {
		return nil
	}
	return []string{"systemd-run"}
}

// lock returns the directory, open and locked until every process that inherits it has gone.
func (d taskDir) lock() (*os.File, error) {
	dir, err := os.Open(string(d))
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(dir.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		dir.Close()
		return nil, fmt.Errorf("lock %s: %w", d, err)
	}
	return dir, nil
}

// startReaper has systemd kill the task's cgroup once the lock on its directory is free.
// The reaper works from inside that group's directory, so it cannot reach a later group of the same name.
func (t *task) startReaper(ctx context.Context, group cgroup) error {
	options := []string{"--working-directory=" + string(group), fmt.Sprintf("--description=Reaper of splay's job %d, attempt %d", t.Job, t.Attempt)}
	// The script must have no semicolon, which systemd 252 garbles when it reloads its units.
	return t.runner.config.runReaper(ctx, options, string(t.dir), "echo 1 >cgroup.kill")
}

// checkReapers runs a reaper that does nothing, and fails if a real one would not work.
func (c *Config) checkReapers(tasks cgroup) error {
	if c.SystemdRun == nil {
		return errors.New("the agent is not a service of systemd's that runs as root")
	}
	if _, err := os.Stat(tasks.path("cgroup.kill")); err != nil { // which Linux has from 5.14 on
		return err
	}
	return c.runReaper(context.Background(), []string{"--wait"}, c.Dir, "true")
}

// runReaper starts a service that runs a script once it gets a shared lock on a directory.
func (c *Config) runReaper(ctx context.Context, options []string, dir, script string) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, reaperPatience)
	defer cancel()
	command := slices.Concat(c.SystemdRun, options, []string{
		"--quiet", "--collect", "--property=StandardError=null", "--property=SuccessExitStatus=1 2", // as shells exit if the group is gone
		"--property=Restart=on-abort", "--property=RestartForceExitStatus=SIGHUP SIGINT SIGTERM", "--property=StartLimitIntervalSec=0",
		"--", "flock", "--shared", dir + "/.", "sh", "-c", script, // with the dot, flock makes no file if the directory is gone
	})
	if said, err := exec.CommandContext(ctx, command[0], command[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", command[0], err, said)
	}
	return nil
}

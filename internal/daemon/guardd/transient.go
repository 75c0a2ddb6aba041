package guardd

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"

	"golang.org/x/sys/unix"
)

// armFloor has systemd run `splay floor` once this agent has gone, as the packaged unit does.
// The service waits for a lock on the node's directory, which is held until the file is closed.
func (c *Config) armFloor(ctx context.Context) (*os.File, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	dir, err := os.Open(c.Dir)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(dir.Fd()), unix.LOCK_EX); err != nil {
		return dir, err
	}
	args := slices.Concat([]string{"--quiet", "--collect", "--same-dir", "--property=Restart=on-abort", "--", "flock", c.Dir, self, "floor", "--unless-allocated"}, os.Args[2:])
	if said, err := exec.CommandContext(ctx, "systemd-run", args...).CombinedOutput(); err != nil {
		return dir, fmt.Errorf("systemd-run: %w: %s", err, said)
	}
	return dir, nil
}

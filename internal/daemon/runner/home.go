package runner

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
)

// spareHome returns a directory on this node that only the account can use, for the case that it has no home.
// Only root can write in Homes, so no job can have put a link in its place.
func (c *Config) spareHome(account *ids) (string, error) {
	if account == nil || c.Homes == "" {
		return "", nil
	}
	if err := makeHomes(c.Homes); err != nil {
		return "", err
	}
	home := filepath.Join(c.Homes, strconv.Itoa(account.UID))
	if err := os.Mkdir(home, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	return home, errors.Join(os.Lchown(home, account.UID, account.GID), checkPassable(c.Homes))
}

// makeHomes makes the directory of the homes. One that exists may have other uses, so it is checked and never changed.
func makeHomes(dir string) error {
	const passable, writableByOthers = 0o711, 0o022
	var info unix.Stat_t
	err := unix.Stat(dir, &info)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return errors.Join(os.MkdirAll(dir, passable), os.Chmod(dir, passable))
	case err != nil:
		return fmt.Errorf("homes: %s: %w", dir, err)
	case int(info.Uid) != os.Geteuid() || info.Mode&writableByOthers != 0:
		return fmt.Errorf("homes: others than root can write in %s", dir)
	}
	return nil
}

// checkPassable names a directory, at or above dir, that not every account can enter.
func checkPassable(dir string) error {
	for ; dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if info, err := os.Stat(dir); err == nil && info.Mode()&0o001 == 0 {
			return fmt.Errorf("homes: not every account can enter %s", dir)
		}
	}
	return nil
}

// leaveMissingHome gives the task its spare home if its account's own is not there. With neither, a task
// that was to start at home starts in the root. It is called with the job's own rights.
func (l *launch) leaveMissingHome() {
	if reachable(l.Home) {
		return
	}
	instead := "/"
	if reachable(l.SpareHome) {
		instead = l.SpareHome
		l.replaceVariable("HOME", l.Home, instead)
	}
	if l.AtHome {
		l.replaceVariable("PWD", l.Dir, instead)
		l.Dir = instead
	}
}

// replaceVariable changes a variable, unless the job has set it otherwise.
func (l *launch) replaceVariable(name, from, to string) {
	if l.Env[name] == from {
		l.Env[name] = to
	}
}

func reachable(dir string) bool {
	_, err := os.Stat(dir)
	return err == nil
}

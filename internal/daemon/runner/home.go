package runner

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
)

// spareHome returns a directory on this node that only the account can use, for the case that it has no home.
// Only root can write in Homes, so no job can have put a link in its place.
func (c *Config) spareHome(account *ids) (string, error) {
	if account == nil || c.Homes == "" {
		return "", nil
	}
	const passable = 0o711
	if err := errors.Join(os.MkdirAll(c.Homes, passable), os.Chmod(c.Homes, passable)); err != nil {
		return "", err
	}
	home := filepath.Join(c.Homes, strconv.Itoa(account.UID))
	if err := os.Mkdir(home, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	return home, os.Lchown(home, account.UID, account.GID)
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

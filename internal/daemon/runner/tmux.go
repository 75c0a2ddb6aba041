package runner

import (
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// tmux finds its server by a socket in /tmp, which the tasks of a node share. A user's second job would join the server of
// the first, and its programs would then have that job's accelerators and end with it. So each task has a directory of its own.

const (
	tmuxVariable = "TMUX_TMPDIR"
	// longestTmuxDir leaves room for /tmux-UID/default in a socket's address.
	longestTmuxDir = 107 - len("/tmux-4294967295/default")
)

// separateTmux comes after the image and the shared memory. An image has shared memory of its own, and its /tmp may be the node's.
func (l *launch) separateTmux(elsewhere taskDir) error {
	if _, given := l.Env[tmuxVariable]; given {
		return nil
	}
	if l.OwnShm || l.Container != nil {
		l.Env[tmuxVariable] = shmDir
		return nil
	}
	dir := filepath.Join(filepath.Dir(l.NoticeFile), "tmux")
	if l.NoticeFile == "" { // An agent that is not root has no such place, and its jobs can write in its own files.
		dir = elsewhere.path("tmux")
	}
	if len(dir) > longestTmuxDir {
		return &os.PathError{Op: "use", Path: dir, Err: unix.ENAMETOOLONG}
	}
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	l.Env[tmuxVariable] = dir
	if l.Account == nil {
		return nil
	}
	return os.Lchown(dir, l.Account.UID, l.Account.GID)
}

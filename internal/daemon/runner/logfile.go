package runner

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// logFile returns the name of the file that the job wants a task's output in, or "".
func (c *Config) logFile(task wire.Task, spec Spec) (string, error) {
	name := site.LogName{Job: task.Job, Array: cmp.Or(spec.Array, task.Job), Index: spec.Index, Rank: task.Rank, Node: c.Node, User: spec.User}
	return name.Expand(spec.LogFile)
}

// openLogFile opens the job's own file. It is called with the job's own rights, in its directory.
// The file is appended to, since other ranks may share it, and a retry must not erase the cause of a failure.
func (l *launch) openLogFile() (*os.File, error) {
	if rest, atHome := strings.CutPrefix(l.LogFile, "~/"); atHome { // no shell has expanded it in a job file, or after "--log="
		l.LogFile = filepath.Join(l.Env["HOME"], rest)
	}
	if err := os.MkdirAll(filepath.Dir(l.LogFile), 0o777); err != nil { //nolint:gosec // the umask applies, as in a shell
		return nil, err
	}
	return os.OpenFile(l.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o666) //nolint:gosec // likewise
}

// redirect sends this process's output to the job's own file, if it has one.
func (l *launch) redirect() error {
	if l.LogFile == "" {
		return nil
	}
	file, err := l.openLogFile()
	if err != nil {
		return err
	}
	defer file.Close()
	if l.Container != nil {
		if err := l.Container.checkLasting(file); err != nil {
			return err
		}
	}
	sink, err := handOverLog(file)
	if err != nil {
		return err
	}
	fmt.Printf("splay: the output goes to %s\n", l.LogFile)
	return errors.Join(unix.Dup3(sink, unix.Stdout, 0), unix.Dup3(sink, unix.Stderr, 0))
}

package runner

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"hash/fnv"
	"os"

	"golang.org/x/sys/unix"

	"splay/internal/base/wait"
)

// markVariable holds a task's mark in its environment.
const markVariable = "SPLAY_TASK"

// enclosure is how the kernel knows a task's processes, with or without their
// supervisor. It is a cgroup wherever the agent may make one.
//
// Elsewhere, as in a container or without root, the processes carry a number as
// their limit on file locks. Linux has not enforced that limit since 2.4, and
// passes it on whatever a process does to its title, environment or session. It
// holds a job that strays by accident, though not one that means to.
type enclosure struct {
	Mark   string `json:"mark"` // different for each task
	Cgroup cgroup `json:"cgroup,omitempty"`
}

// enclosureOf returns an attempt's enclosure, whether or not it has been made.
func (r *Runner) enclosureOf(k key) enclosure {
	hash := sha256.Sum256(fmt.Appendf(nil, "mark of task %d.%d on %s", k.job, k.attempt, r.config.Secret))
	e := enclosure{Mark: fmt.Sprintf("%X", hash[:16])}
	if r.cgroups != "" {
		// The mark keeps apart the agents that share a machine.
		e.Cgroup = cgroup(r.cgroups.path(fmt.Sprintf("job-%d-%d-%s", k.job, k.attempt, e.Mark)))
	}
	return e
}

func (e enclosure) create() error {
	if e.Cgroup == "" {
		return nil
	}
	return os.MkdirAll(string(e.Cgroup), 0o755)
}

// clear kills every process inside and frees the enclosure. It reports false if ctx is done first.
func (e enclosure) clear(ctx context.Context) bool {
	for e.kill() {
		if !wait.For(ctx, pollEvery) {
			return false
		}
	}
	e.release()
	return true
}

// join puts this process in the enclosure, and so all that it starts.
func (e enclosure) join() error {
	if e.Cgroup != "" {
		return e.Cgroup.join()
	}
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_LOCKS, &limit); err != nil {
		return err
	}
	// Under a hard limit that is too low for the number, only markVariable is left to go by.
	limit.Cur = min(e.number(), limit.Max)
	return unix.Setrlimit(unix.RLIMIT_LOCKS, &limit)
}

func (e enclosure) number() uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(e.Mark))
	return hash.Sum64() >> 1
}

// kill sends SIGKILL to every process inside, and reports whether any may be left.
func (e enclosure) kill() (left bool) {
	switch {
	case e.Cgroup != "":
		return e.Cgroup.kill()
	case e.Mark == "":
		return false
	}
	limit, variable := fmt.Appendf(nil, " %d ", e.number()), []byte(markVariable+"="+e.Mark+"\x00")
	for _, pid := range numbered("/proc") {
		if bytes.Contains(procFile(pid, "limits"), limit) || bytes.Contains(procFile(pid, "environ"), variable) {
			left = killWithGroup(pid) && running(pid) || left
		}
	}
	return left
}

// release frees an enclosure that is empty.
func (e enclosure) release() {
	if e.Cgroup != "" {
		e.Cgroup.remove()
	}
}

package runner

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"hash/fnv"

	"golang.org/x/sys/unix"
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
	Mark   string `json:"mark"` // random, and different for each task
	Cgroup cgroup `json:"cgroup,omitempty"`
}

// enclose makes an enclosure for an attempt.
func (r *Runner) enclose(k key) (e enclosure, err error) {
	e.Mark = rand.Text()
	if r.cgroups != "" {
		// The mark keeps apart the agents that share a machine.
		e.Cgroup, err = r.cgroups.child(fmt.Sprintf("job-%d-%d-%s", k.job, k.attempt, e.Mark))
	}
	return e, err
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

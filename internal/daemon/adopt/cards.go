package adopt

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"os/user"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"splay/internal/base/durable"
	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/cluster/state"
)

const (
	// listEvery is how often each accelerator is asked for its processes.
	listEvery = 250 * time.Millisecond
	// answerWithin is how long the first answers are waited for. Until they have come,
	// an agent that has restarted cannot tell which of its jobs have ended.
	answerWithin = 3 * time.Second
	// unseenFor is how long a list that cannot be renewed is believed about processes that the agent cannot see.
	unseenFor = 20 * time.Second
)

// Cards follows the processes that compute on a node's accelerators.
type Cards struct {
	mu     sync.Mutex
	users  [][]process // by accelerator
	listed []time.Time // when each last answered
	// file keeps the processes for the next agent, which could not find their gangs if their parents had ended.
	// saved is what it holds.
	file  string
	saved []process
}

// process is a process on an accelerator, and the work that it would be if no note covered it.
type process struct {
	PID     int
	Started uint64 // in ticks since boot, or 0 if it cannot be seen
	Work
}

// WatchCards asks each of count accelerators for its processes until ctx ends, each on a goroutine
// of its own. One that hangs or fails keeps those of its last list until they end. node makes the gangs'
// names unique, and they are kept in file, unless that is "".
func WatchCards(ctx context.Context, node site.NodeID, count int, file string, list func(accelerator int) ([]int, error)) *Cards {
	c, answered := &Cards{users: make([][]process, count), listed: make([]time.Time, count), file: file}, make(chan struct{}, count)
	if data, err := os.ReadFile(file); err == nil && json.Unmarshal(data, &c.saved) != nil {
		c.saved = nil
	}
	for _, p := range c.saved {
		for i := range p.Slots.All {
			if i < count && p.Started != 0 && statOf(p.PID).Starttime == p.Started && strings.HasPrefix(p.Gang, fmt.Sprintf("node/%d/", node)) {
				c.users[i] = append(c.users[i], p)
			}
		}
	}
	if file != "" {
		go wait.Repeat(ctx, listEvery, "jobs without a note may be numbered again when the agent restarts", c.save) //nolint:errcheck // no error here is fatal
	}
	for i := range count {
		go func() {
			if err := c.refresh(node, i, list); err != nil {
				slog.Warn("work on an accelerator will be adopted only if a note names it", "accelerator", i, "error", err)
			}
			for answered <- struct{}{}; wait.For(ctx, listEvery); {
				_ = c.refresh(node, i, list) // the agent reports a card that begins to fail
			}
		}()
	}
	late := time.After(answerWithin)
	for range count {
		select {
		case <-answered:
		case <-late:
			return c
		}
	}
	return c
}

func (c *Cards) refresh(node site.NodeID, accelerator int, list func(int) ([]int, error)) error {
	pids, err := list(accelerator)
	if err != nil {
		return err
	}
	var users []process
	c.mu.Lock()
	known := c.users[accelerator]
	c.mu.Unlock()
	for _, pid := range pids {
		// A process stays in the gang that it was first seen in, even if its parent ends.
		if i := slices.IndexFunc(known, func(p process) bool { return p.PID == pid }); i >= 0 {
			users = append(users, known[i])
		} else if stat := statOf(pid); !isGuard(stat) {
			found := describe(node, pid, stat)
			found.Slots = 1 << accelerator
			users = append(users, found)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.users[accelerator], c.listed[accelerator] = users, time.Now()
	return nil
}

// prune takes the processes that have gone out of each list that is out of date. The caller holds c.mu.
func (c *Cards) prune(now time.Time) {
	for i, users := range c.users {
		if age := now.Sub(c.listed[i]); age > 2*listEvery {
			c.users[i] = slices.DeleteFunc(slices.Clone(users), func(p process) bool {
				if p.Started == 0 {
					return age > unseenFor
				}
				stat := statOf(p.PID)
				return stat.Starttime != p.Started || stat.State == "Z" && stat.NumThreads <= 1
			})
		}
	}
}

// save writes the file, if the processes have changed.
func (c *Cards) save() error {
	c.mu.Lock()
	all := slices.Concat(c.users...)
	c.mu.Unlock()
	if slices.Equal(all, c.saved) {
		return nil
	}
	data, err := json.Marshal(all)
	if err == nil {
		err = durable.WriteFile(c.file, data, 0o600)
	}
	if err == nil {
		c.saved = all
	}
	return err
}

// Busy returns the accelerators that have a process.
func (c *Cards) Busy() (slots site.Slots) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.prune(time.Now())
	for i, users := range c.users {
		if len(users) > 0 {
			slots |= 1 << i
		}
	}
	return slots
}

// isGuard reports whether a process is the agent's child, which is its guard, or the guard's filler, which burns ballast.
func isGuard(stat procfs.ProcStat) bool {
	return stat.PPID == os.Getpid() || stat.Comm == "filler" && statOf(stat.PPID).PPID == os.Getpid()
}

// statOf returns zeros for a process that has gone, or is in another PID namespace.
func statOf(pid int) (stat procfs.ProcStat) {
	if proc, err := procfs.NewProc(pid); err == nil {
		stat, _ = proc.Stat()
	}
	return stat
}

// describe takes one user's processes with one parent for one job, as are the
// workers of torchrun, mpirun or srun on a node.
func describe(node site.NodeID, pid int, stat procfs.ProcStat) process {
	owner := state.UnknownUser
	if proc, err := procfs.NewProc(pid); err == nil {
		if status, err := proc.NewStatus(); err == nil {
			owner = strconv.FormatUint(status.UIDs[0], 10)
		}
	}
	gang := fmt.Sprintf("node/%d/%s/%d/%d", node, owner, stat.PPID, statOf(stat.PPID).Starttime)
	if stat.PPID == 1 { // every orphan has that parent, and a shell gives each command a group of its own
		gang += fmt.Sprint("/", stat.PGRP)
	}
	if account, err := user.LookupId(owner); err == nil {
		owner = cmp.Or(Printable(account.Username), owner)
	}
	return process{pid, stat.Starttime, Work{Gang: gang, Name: Printable(stat.Comm), User: owner, Total: 1}}
}

// AddTo adds to the work that is known whatever runs on the other accelerators.
// An accelerator that several share goes to the process that is oldest.
func (c *Cards) AddTo(work []Work) []Work {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.prune(time.Now())
	for i, users := range c.users {
		if len(users) > 0 {
			found := slices.MinFunc(users, func(a, b process) int { return cmp.Or(cmp.Compare(a.Started, b.Started), a.PID-b.PID) }).Work
			found.Slots = 1 << i
			work = add(work, found)
		}
	}
	for i := range work {
		work[i].Members = max(work[i].Members, 1)
	}
	return work
}

// HeldBy returns the accelerators that a process computes on, or else those of its nearest ancestor that does.
func (c *Cards) HeldBy(pid int) site.Slots {
	for ; pid > 1; pid = statOf(pid).PPID {
		if slots := c.heldByItself(pid); slots != 0 {
			return slots
		}
	}
	return 0
}

func (c *Cards) heldByItself(pid int) (slots site.Slots) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, users := range c.users {
		if slices.ContainsFunc(users, func(p process) bool { return p.PID == pid }) {
			slots |= 1 << i
		}
	}
	return slots
}

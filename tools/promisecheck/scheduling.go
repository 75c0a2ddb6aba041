package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/daemon/clock"
	"splay/internal/daemon/guardd"
)

// This file holds the load that makes splay stop a job and start it again: the cause of most jobs that run twice.

const (
	urgentPriority = 5
	fenceAfterS    = 5
	// strandFor is the longest that a node is left without an agent, waiting to be fenced.
	strandFor = 25 * time.Second
	// fenceWord makes this program the controllers' fencing command.
	fenceWord = "fence-check-node"
)

// runLong follows a job that lasts long enough to be preempted, or to lose a node. It uses its grace period.
func (r *run) runLong(ctx context.Context) {
	spec := &pb.JobSpec{Gpus: uint32(2 + rand.N(5)), Split: true, Preemptible: true, GraceS: 1}
	if rand.N(2) == 0 {
		spec.RequeueAfterS = 10
	}
	j := r.newJob(spec)
	if spec.Command = r.lastingCommand(j.Key, 3+rand.N(12)); j.submit(ctx) {
		j.awaitEnd(ctx)
	}
}

// runUrgent follows an array of jobs that preempt the long ones. Each member is on record as a submission of its own.
func (r *run) runUrgent(ctx context.Context) {
	first := r.newJob(&pb.JobSpec{Gpus: uint32(2 + rand.N(7)), Split: true, Priority: urgentPriority})
	first.request.Array = []uint32{0, 1, 2}
	submitted := first.submit(ctx)
	members := []*job{first}
	for _, index := range first.request.GetArray()[1:] {
		s := &submission{Key: memberKey(first.Key, index), User: first.User, GPUs: first.GPUs, Priority: first.Priority, Command: true, Submit: slices.Clone(first.Submit)}
		for i := range s.Submit {
			if s.Submit[i].Outcome == acked {
				s.Submit[i].Job += uint64(index)
			}
		}
		r.note(func() { r.Submissions = append(r.Submissions, s) })
		members = append(members, &job{submission: s, run: r, owner: first.owner, id: first.id + uint64(index)})
	}
	for _, member := range members {
		if submitted {
			member.awaitEnd(ctx)
		}
	}
}

// memberKey names a job by its array's name and its index. The first has the name itself, as has a job in no array.
func memberKey(name string, index uint32) string {
	if index == 0 {
		return name
	}
	return fmt.Sprint(name, "/", index)
}

// strand leaves a node's tasks running with no agent, until the node has been fenced.
func (f *fleet) strand(loading context.Context, node int) (what string) {
	mark := f.path(node, ".fenced")
	_ = os.Remove(mark) // there is none the first time
	f.agents[node].kill()
	defer f.agents[node].restart()
	for until := time.Now().Add(strandFor); time.Now().Before(until) && pause(loading, 100*time.Millisecond); {
		if _, err := os.Stat(mark); err == nil {
			pause(loading, rand.N(2*time.Second))
			return fencedFault
		}
	}
	return "strand a node"
}

const fencedFault = "strand a node, which is fenced"

// powerOff stands for cutting the power of the node with this data directory: it
// kills its tasks' supervisors, and their commands die with them. It ends its guard, and so its allocation.
func powerOff(dir string) error {
	records, err := filepath.Glob(filepath.Join(dir, "tasks", "*", "start.json"))
	for _, path := range records {
		var start struct{ Supervisor int }
		text, _ := os.ReadFile(path) // it may have been tidied away
		if json.Unmarshal(text, &start) != nil {
			continue
		}
		// Only a supervisor works in its task's directory, so the id has not been reused.
		task, _ := os.Stat(filepath.Dir(path))
		if cwd, gone := os.Stat(fmt.Sprintf("/proc/%d/cwd", start.Supervisor)); gone == nil && task != nil && os.SameFile(cwd, task) {
			_ = syscall.Kill(start.Supervisor, syscall.SIGKILL) // it may have just ended
		}
	}
	time.Sleep(200 * time.Millisecond) // for the commands to die
	return errors.Join(err, guardd.End(dir), logPowerCut(dir+".grants"), os.WriteFile(dir+".fenced", nil, 0o600))
}

// logPowerCut adds a line to a node's log of grants, by which it holds nothing from now on.
func logPowerCut(path string) error {
	log, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(log, int64(clock.Now()), 0, 0, 0, 0, 0, 0)
	return errors.Join(err, log.Close())
}

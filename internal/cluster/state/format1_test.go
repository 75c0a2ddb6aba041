package state

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// Each of these went wrong under format 1's rules. A leader ends those rules with its first entry.

// raisedFromFormat1 returns the rig as a leader leaves it that finds it in format 1.
func raisedFromFormat1(r *rig) *rig {
	r.SetVersion(V1)
	r.ok(Command{Upgrade: Oldest})
	return r
}

func TestOnDisksOfFormat1ACutWaitsForRoomForFailedAccelerators(t *testing.T) {
	if cutBesideFailedWatts(raisedFromFormat1(roomRig(t, 0, 0))) {
		t.Error("the cut is in force")
	}
}

func TestOnDisksOfFormat1ANodeCanReserveMoreThanItsPeak(t *testing.T) {
	r := raisedFromFormat1(newAdoptingRig(t, 2))
	c := r.inMode(1, site.Shadow)
	c.Enrol.Hardware.Peak, c.Enrol.Hardware.Floor = 1500, 1500
	r.ok(c)
	if floors := r.Book().Floors(); floors < 8*1500 {
		t.Errorf("the floors are %v", floors)
	}
}

// The job began under format 1. The leader's order comes after its command has exited with 0, and before that is heard.
func TestOnDisksOfFormat1TheTasksReportsDecideTheOutcome(t *testing.T) {
	r := newRig(t, 1)
	r.SetVersion(V1)
	r.start(r.add(Spec{Accelerators: 8, TimeLimit: time.Minute}), 1)
	raisedFromFormat1(r)
	r.now = r.now.Add(time.Minute)
	r.ok(Command{Overruns: []Overrun{{Job: 1, Attempt: 1}}})
	r.end(1, 1, wire.TaskDone, 0)
	if job := r.Job(1); job.State != Done {
		t.Errorf("a job that was done in time is %v: %s", job.State, job.Reason)
	}
}

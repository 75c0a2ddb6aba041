package runner

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// Containment is what a node has to hold its tasks with. Each part gives one guarantee, and all but Shm need Cgroup.
type Containment struct {
	// Cgroup: no process escapes its task.
	Cgroup bool
	// Pids: a task has its accelerators' share of the process ids, so no task can take another's, or those of the daemons.
	Pids bool
	// CPU: all tasks together compete for processors as one, however many processes and sessions they make.
	CPU bool
	// Systemd: a task's processes are killed even if its supervisor, its warden and the agent all are.
	Systemd bool
	// Devices: a task can open no card but its own.
	Devices bool
	// Shm: a task has its own shared memory, which ends with it.
	Shm bool
}

var errUncontained = errors.New("it gives tasks no cgroups, and its agent.yaml does not have `run_without: [cgroup]`")

// Containment returns what the runner found when it was opened.
func (r *Runner) Containment() Containment { return r.containment }

// contain finds the group under which each task gets one, and gives it the controllers that it can have.
func (r *Runner) contain() {
	shm := checkOwnShm()
	r.containment.Shm = shm == nil
	tasks, err := r.config.findCgroup()
	if err != nil {
		if r.config.NeedsCgroup {
			r.config.Log.Error("this node starts no jobs: "+errUncontained.Error(), "error", err)
		} else if os.Geteuid() == 0 {
			r.config.Log.Warn("tasks get no cgroups, so a job that means to can outlive its supervisor and warden if both are killed", "error", err)
		}
		return
	}
	r.cgroups = tasks
	pids, cpu, systemd := tasks.limitProcessIDs(r.config.processIDs), tasks.weighAsOne(), r.config.checkReapers(tasks)
	devices := tasks.checkDeviceFilter("trial-" + r.enclosureOf(key{}).Mark)
	r.config.filtersDevices = devices == nil && r.config.Minor != nil
	if r.config.MinorsAreGuesses {
		devices = errors.Join(devices, errors.New("the driver does not say which device file each card has"))
	}
	r.containment = Containment{Cgroup: true, Pids: pids == nil, CPU: cpu == nil, Systemd: systemd == nil, Devices: devices == nil, Shm: shm == nil}
	if errors.Join(pids, cpu, systemd, devices, shm) != nil {
		r.config.Log.Info("tasks are contained only in part", "pids", pids, "cpu", cpu, "systemd", systemd, "devices", devices, "shm", shm)
	}
}

// limitProcessIDs bounds the processes and threads of all the tasks in g together, and lets each have a bound of its own.
func (g cgroup) limitProcessIDs(most uint64) error {
	if err := g.parent().handDown("pids"); err != nil {
		return err
	}
	return errors.Join(g.write("pids.max", strconv.FormatUint(most, 10)), g.write("cgroup.subtree_control", "+pids"))
}

// weighAsOne has the kernel share processors between g and the groups beside it, and only then among the processes in g.
//
// On a kernel with CONFIG_RT_GROUP_SCHED, the controller would take real time away from the guard, on which the cap
// rests. Such a kernel refuses the controller while a thread below the group is in real time. So the thread that asks is.
func (g cgroup) weighAsOne() error {
	if err := g.parent().checkOffers("cpu"); err != nil {
		return err
	}
	asked := make(chan error)
	go func() {
		runtime.LockOSThread() // so that the thread ends here
		attr := unix.SchedAttr{Policy: unix.SCHED_RR, Priority: 1, Flags: unix.SCHED_FLAG_RESET_ON_FORK}
		_ = unix.SchedSetAttr(0, &attr, 0) // if it may not, neither may the guard
		err := g.parent().handDown("cpu")
		if err == nil {
			err = g.write("cgroup.subtree_control", "+cpu") // or else systemd takes it back, as one that nobody uses
		}
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0) // the main thread would live on
		asked <- err
	}()
	return <-asked
}

// weightPerAccelerator is the default weight of a cgroup. The kernel takes a hundred times that at most.
const weightPerAccelerator = 100

// apportion gives a task's group its accelerators' share of the process ids, and of the processors while those are
// contended. No two tasks have the same accelerator, so the shares add up to no more than the whole.
func (r *Runner) apportion(task cgroup, accelerators int) error {
	if r.containment.CPU {
		if err := task.write("cpu.weight", strconv.Itoa(weightPerAccelerator*max(accelerators, 1))); err != nil {
			return fmt.Errorf("weigh a task: %w", err)
		}
	}
	if r.containment.Pids && accelerators < r.config.Accelerators {
		share := r.config.shareOfProcessIDs(accelerators)
		if err := task.write("pids.max", strconv.FormatUint(share, 10)); err != nil {
			return fmt.Errorf("limit a task's processes: %w", err)
		}
	}
	return nil
}

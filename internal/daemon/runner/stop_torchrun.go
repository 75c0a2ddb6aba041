package runner

import (
	"bytes"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// torchrun passes SIGTERM on to each worker's whole process group. That kills the worker's data loader, and PyTorch
// then raises an error in the worker before it has saved. So where that would happen, the supervisor signals the
// workers itself, and the command only once they have exited.
//
// It does not do so elsewhere, because torchrun takes a worker that exits with an error for a failure unless it has
// had the signal itself, and then gives the other workers only 30 s.

// workerVariable is in the environment of torchrun's workers, and not in its own.
const workerVariable = "TORCHELASTIC_RUN_ID"

// exposedWorkers returns torchrun's workers among a task's processes, which are listed parents first. It returns none unless
// they all have a handler for SIGTERM, and some worker has a child that torchrun's signal would reach, or runs behind a script.
func exposedWorkers(processes []int) (workers []int) {
	exposed, within := false, map[int]bool{}
	for _, pid := range processes {
		parent := parentOf(pid)
		switch {
		case within[parent]:
			within[pid] = true
			exposed = exposed || groupOf(pid) == groupOf(parent) && !ignores(pid, unix.SIGTERM)
		case isShell(pid) || !hasVariable(pid, workerVariable):
		case hasHandler(pid):
			within[pid] = true
			workers = append(workers, pid)
			exposed = exposed || isShell(parent) // torchrun's signal would end the script, and leave an orphan to be signalled again.
		case groupOf(pid) == pid: // It leads its group, and so is a worker, and not some helper of a worker's script.
			return nil
		}
	}
	if !exposed {
		return nil
	}
	return workers
}

func hasVariable(pid int, name string) bool {
	return bytes.Contains(append([]byte{0}, procFile(pid, "environ")...), []byte("\x00"+name+"="))
}

// tellAndAwait signals some processes, and returns once they have all exited.
func (s *stopper) tellAndAwait(pids []int) {
	s.tellEach(pids)
	for slices.ContainsFunc(pids, running) {
		time.Sleep(lookEvery)
	}
}

// launcherPatience is how long torchrun may outlast workers that the supervisor has stopped. If it sees them exit before it
// has the signal, it waits for the other nodes at a barrier, deaf to signals, and those that had the signal never come.
const launcherPatience = 5 * time.Second

func isTorchrun(pid int) bool {
	words := procFile(pid, "cmdline")
	named := bytes.Contains(words, []byte("torchrun\x00")) || bytes.Contains(words, []byte("torch.distributed."))
	return named && !isShell(pid)
}

// torchrunsOf returns the launchers of some workers. It leaves out any other program that embeds torchrun, which may have more to do.
func torchrunsOf(workers []int) (launchers []int) {
	for _, pid := range workers {
		for hasVariable(pid, workerVariable) {
			pid = parentOf(pid)
		}
		if isTorchrun(pid) {
			launchers = append(launchers, pid)
		}
	}
	return launchers
}

func killTorchruns(launchers []int) {
	for _, pid := range offspring(os.Getpid()) { // One that has ended may have left its id to a stranger.
		if slices.Contains(launchers, pid) {
			_ = unix.Kill(pid, unix.SIGKILL) // it may have just ended
		}
	}
}

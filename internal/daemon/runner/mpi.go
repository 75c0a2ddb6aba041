package runner

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// An MPI job's command runs on rank 0 alone. mpirun reads the job's host file, and calls `splay rsh` where it would call ssh.
// That asks the node's agent, which knows the caller's job by its process, and opens a session with the node's own token.
// So no job holds a credential.

// Host is one of a job's nodes.
type Host struct {
	Name         string
	Accelerators int
}

const (
	hostFileVariable = "SPLAY_HOSTFILE"
	// hydraSuffix makes the name of Hydra's host file from that of the other.
	hydraSuffix = ".hydra"
)

// PeersAddress returns the address of the socket of [site.PeersVariable]. It lies beside the hook's, whose directory an image shows too.
func PeersAddress(hook string) string { return hook + ".mpi" }

// Caller returns the job of a process that calls on that socket, which may be the task's supervisor itself.
// If there is none, sure says that every task's supervisor has been found, as is not so just after an agent's start.
func (r *Runner) Caller(pid int) (job site.JobID, known, sure bool) {
	sure = true
	r.mu.Lock()
	for k, t := range r.tasks {
		if pid != 0 && t.supervisor == pid {
			job = k.job
		}
		sought := r.inherited[k] && t.supervisor == 0 && t.result.State == 0
		sure = sure && !sought
	}
	r.mu.Unlock()
	if job != 0 {
		return job, true, true
	}
	job, known = r.JobOf(pid)
	return job, known, sure
}

// writeHostFile gives a task the list of its job's nodes, in the form that Open MPI and DeepSpeed read. An MPI job
// has it in the form of Hydra too, which is MPICH's launcher. They lie beside the task's notice.
func (l *launch) writeHostFile(spec Spec, elsewhere taskDir) error {
	if len(spec.Hosts) == 0 {
		return nil
	}
	// shownDir is where the job finds the directory, which is elsewhere in an image.
	dir, shownDir := filepath.Dir(l.NoticeFile), filepath.Dir(l.Env[noticeVariable])
	if l.NoticeFile == "" { // An agent that is not root has no such place, and its jobs can read its own files.
		dir = string(elsewhere)
		shownDir = dir
	}
	const name = "hosts"
	l.Env[hostFileVariable] = filepath.Join(shownDir, name)
	if err := writeHosts(filepath.Join(dir, name), "%s slots=%d\n", spec.Hosts); err != nil || !spec.MPI {
		return err
	}
	return writeHosts(filepath.Join(dir, name+hydraSuffix), "%s:%d\n", spec.Hosts)
}

// writeHosts writes a line for each host, from a format that takes its name and its number of processes.
func writeHosts(path, format string, hosts []Host) error {
	var text []byte
	for _, host := range hosts {
		text = fmt.Appendf(text, format, host.Name, max(host.Accelerators, 1))
	}
	if err := os.WriteFile(path, text, 0o600); err != nil {
		return err
	}
	return os.Chmod(path, 0o644) //nolint:gosec // it is for the job's account, whatever the agent's umask
}

// keepProgram returns a path at which the agent's program is there for the job. The agent goes on when its own file has been
// deleted, as by a move to another installation, so the task gets a name of its own for it where it can.
func (l *launch) keepProgram() (string, error) {
	installed, err := os.Executable()
	if err != nil || l.NoticeFile == "" {
		return installed, err
	}
	const running = "/proc/self/exe"
	kept := filepath.Join(filepath.Dir(l.NoticeFile), "splay")
	if unix.Linkat(unix.AT_FDCWD, running, unix.AT_FDCWD, kept, unix.AT_SYMLINK_FOLLOW) == nil {
		return kept, nil
	}
	if reachable(installed) { // It is on another file system, and a copy would slow every start.
		return installed, nil
	}
	from, err := os.Open(running)
	if err != nil {
		return "", err
	}
	defer from.Close()
	to, err := os.Create(kept)
	if err != nil {
		return "", err
	}
	_, err = io.Copy(to, from)
	return kept, errors.Join(err, to.Chmod(0o755), to.Close())
}

// useMPI sets a launch up for mpirun. It comes after the image and the host file. agent is the node's [PeersAddress].
func (l *launch) useMPI(task wire.Task, spec Spec, agent string) error {
	program, err := l.keepProgram()
	if err != nil {
		return err
	}
	if l.Container != nil {
		program, err = l.Container.addProgram(program)
		if err != nil {
			return err
		}
	}
	l.Env[site.PeersVariable] = PeersAddress(l.Env["SPLAY_HOOK"])
	hydraHosts := ""
	if hosts := l.Env[hostFileVariable]; hosts != "" {
		hydraHosts = hosts + hydraSuffix
	}
	// Hydra would give every process the variables of rank 0's task, such as its accelerators, over those of its own.
	hydraPasses := ""
	if task.Nodes > 1 {
		hydraPasses = "none"
	}
	for name, value := range map[string]string{
		"OMPI_MCA_plm": "rsh", "OMPI_MCA_plm_rsh_agent": program + " rsh",
		"OMPI_MCA_orte_default_hostfile": l.Env[hostFileVariable], "OMPI_MCA_orte_keep_fqdn_hostnames": "1",
		// Open MPI 5 has these names for the same.
		"PRTE_MCA_plm": "ssh", "PRTE_MCA_plm_ssh_agent": program + " rsh",
		"PRTE_MCA_prte_default_hostfile": l.Env[hostFileVariable], "PRTE_MCA_prte_keep_fqdn_hostnames": "1",
		// Other jobs may share the node, and each would bind its ranks to the same first cores.
		"OMPI_MCA_hwloc_base_binding_policy": "none", "PRTE_MCA_hwloc_default_binding_policy": "none",
		"HYDRA_HOST_FILE": hydraHosts, "HYDRA_LAUNCHER": "rsh", "HYDRA_LAUNCHER_EXEC": program, "HYDRA_LAUNCHER_EXTRA_ARGS": "rsh",
		"HYDRA_ENV": hydraPasses,
	} {
		if _, given := spec.Env[name]; !given && value != "" {
			l.Env[name] = value
		}
	}
	if spec.Idle > 0 {
		l.Idle = &idleWatch{Span: spec.Idle, Agent: agent, Attempt: task.Attempt, Slots: task.Slots, Ranks: task.Nodes}
	}
	if task.Rank == 0 {
		return nil
	}
	l.Command = site.WaitingCommand()
	l.Waits = true
	l.LogFile = ""
	l.Notice.Signal = 0 // mpirun passes signals on
	return nil
}

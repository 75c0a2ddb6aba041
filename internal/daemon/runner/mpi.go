package runner

import (
	"fmt"
	"os"
	"path/filepath"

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
	// imageProgram is where an MPI job's image has the node's own splay.
	imageProgram = "/run/splay-program/splay"
)

// PeersAddress returns the address of the socket of [site.PeersVariable]. It lies beside the hook's, whose directory an image shows too.
func PeersAddress(hook string) string { return hook + ".mpi" }

// writeHostFile gives a task the list of its job's nodes, in the form that Open MPI and DeepSpeed read. It lies beside the task's notice.
func (l *launch) writeHostFile(hosts []Host, elsewhere taskDir) error {
	if len(hosts) == 0 {
		return nil
	}
	var text []byte
	for _, host := range hosts {
		text = fmt.Appendf(text, "%s slots=%d\n", host.Name, max(host.Accelerators, 1))
	}
	const name = "hosts"
	path := filepath.Join(filepath.Dir(l.NoticeFile), name)
	l.Env[hostFileVariable] = filepath.Join(filepath.Dir(l.Env[noticeVariable]), name)
	if l.NoticeFile == "" { // An agent that is not root has no such place, and its jobs can read its own files.
		path = elsewhere.path(name)
		l.Env[hostFileVariable] = path
	}
	if err := os.WriteFile(path, text, 0o600); err != nil {
		return err
	}
	return os.Chmod(path, 0o644) //nolint:gosec // it is for the job's account, whatever the agent's umask
}

// useMPI sets a launch up for mpirun. It comes after the image and the host file.
func (l *launch) useMPI(task wire.Task, spec Spec) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	if l.Container != nil {
		l.Container.Own = append(l.Container.Own, site.Mount{Source: program, Target: imageProgram, ReadOnly: true})
		program = imageProgram
	}
	l.Env[site.PeersVariable] = PeersAddress(l.Env["SPLAY_HOOK"])
	for name, value := range map[string]string{
		"OMPI_MCA_plm": "rsh", "OMPI_MCA_plm_rsh_agent": program + " rsh",
		"OMPI_MCA_orte_default_hostfile": l.Env[hostFileVariable], "OMPI_MCA_orte_keep_fqdn_hostnames": "1",
		// Open MPI 5 has these names for the same.
		"PRTE_MCA_plm": "ssh", "PRTE_MCA_plm_ssh_agent": program + " rsh",
		"PRTE_MCA_prte_default_hostfile": l.Env[hostFileVariable], "PRTE_MCA_prte_keep_fqdn_hostnames": "1",
		// Other jobs may share the node, and each would bind its ranks to the same first cores.
		"OMPI_MCA_hwloc_base_binding_policy": "none", "PRTE_MCA_hwloc_default_binding_policy": "none",
	} {
		if _, given := spec.Env[name]; !given && value != "" {
			l.Env[name] = value
		}
	}
	if task.Rank == 0 {
		l.Idle = spec.Idle
		return nil
	}
	l.Command = site.WaitingCommand()
	l.Waits = true
	l.LogFile = ""
	l.Notice.Signal = 0 // mpirun passes signals on
	return nil
}

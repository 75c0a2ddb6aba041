package runner

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime"

	"golang.org/x/sys/unix"

	"splay/internal/base/session"
)

// This file is the child that becomes a session's command. It has its launch on its standard input, as the task's first child does.

const (
	// guestInputDescriptor is the command's input, or for a terminal a socket on which the child hands that over.
	guestInputDescriptor = 3
	// guestNamespaceDescriptor is the first of the task's namespaces.
	guestNamespaceDescriptor = 4
)

// guestLaunch is the part of a launch that only a session's child has.
type guestLaunch struct {
	Terminal   *session.Terminal
	Namespaces int // how many it inherits
}

// keepNamespaces holds on to those of a process, if the task has any of its own.
//
// On the bare node, they must be taken before the job's program has run. That could move to a namespace with mounts of its
// own choice, in which a session could then fool a setuid program. In an image, no program gains rights.
func (l *launch) keepNamespaces(pid int) {
	if l.driver().namespaces() == 0 {
		return
	}
	closeAll(l.namespaces)
	l.namespaces = nil
	for _, kind := range []string{"ipc", "mnt"} {
		if namespace, err := os.Open(fmt.Sprintf("/proc/%d/ns/%s", pid, kind)); err == nil { // or else no session can start
			l.namespaces = append(l.namespaces, namespace)
		}
	}
}

func (s *sessions) guestLaunch(request *session.Request) launch {
	l := *s.launch
	l.Guest = &guestLaunch{Terminal: request.Terminal, Namespaces: len(s.namespaces)}
	l.Enter = true
	l.Attendance = nil
	l.LogFile = ""
	l.Command = request.Command
	if len(l.Command) == 0 {
		l.Command = userShell
	}
	if request.Terminal != nil {
		l.Env = maps.Clone(l.Env)
		l.Env["TERM"] = terminalName(request.Terminal)
	}
	return l
}

// enterAsGuest returns only if this process cannot become the command.
func (l *launch) enterAsGuest() error {
	runtime.LockOSThread() // namespaces, capabilities and niceness belong to a thread
	dropFavours()
	if err := l.joinTask(); err != nil {
		return fmt.Errorf("cannot enter the task: %w", err)
	}
	host := hostDriver{l}
	if err := host.takeAccount(); err != nil {
		return fmt.Errorf("cannot start: %w", err)
	}
	unix.CloseOnExec(guestInputDescriptor)
	if err := l.takeInput(); err != nil {
		return fmt.Errorf("cannot start: %w", err)
	}
	return host.become()
}

func (l *launch) takeInput() error {
	if l.Guest.Terminal != nil {
		return openTerminal(l.Guest.Terminal)
	}
	return unix.Dup3(guestInputDescriptor, unix.Stdin, 0)
}

// joinTask puts this thread in the task's enclosure and namespaces. It opens no file afterwards, since the files are then the job's.
func (l *launch) joinTask() error {
	const both = 2
	if l.driver().namespaces() != 0 && l.Guest.Namespaces != both {
		return errors.New("the node did not let its supervisor open its namespaces")
	}
	if err := errors.Join(l.Enclosure.join(), disinherit()); err != nil {
		return err
	}
	if l.Container != nil {
		if err := errors.Join(imageDriver{l}.adaptLaunch(), renouncePrivileges()); err != nil {
			return err
		}
	}
	for descriptor := guestNamespaceDescriptor; descriptor < guestNamespaceDescriptor+l.Guest.Namespaces; descriptor++ {
		if err := errors.Join(unix.Unshare(unix.CLONE_FS), unix.Setns(descriptor, 0), unix.Close(descriptor)); err != nil {
			return err
		}
	}
	return nil
}

// renouncePrivileges sees that no program which this thread runs can gain a right.
func renouncePrivileges() error {
	for capability := uintptr(0); unix.Prctl(unix.PR_CAPBSET_DROP, capability, 0, 0, 0) == nil; capability++ {
		continue // until it has passed the kernel's last
	}
	return unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
}

package runner

import (
	"cmp"
	"errors"
	"unsafe"

	"golang.org/x/sys/unix"
)

// notification and response are the kernel's seccomp_notif and seccomp_notif_resp.
type notification struct {
	id                        uint64
	thread, flags, call, arch uint32
	address                   uint64
	args                      [6]uint64
}

type response struct {
	id, value    uint64
	errno, flags uint32
}

// holdNewGroups has setsid and setpgid wait for an answer, in this thread and in all that it starts. It needs CAP_SYS_ADMIN.
// Each call goes on once the group that it makes has been armed.
func holdNewGroups(arm func(group int)) error {
	const jumpIfEqual = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: jumpIfEqual, K: unix.SYS_SETSID, Jt: 2},
		{Code: jumpIfEqual, K: unix.SYS_SETPGID, Jt: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER,
		unix.SECCOMP_FILTER_FLAG_NEW_LISTENER|unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW|unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return errno
	}
	go func() {
		for {
			var n notification
			_, _, errno := unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&n)))
			if errors.Is(errno, unix.EINTR) || errors.Is(errno, unix.ENOENT) {
				continue
			} else if errno != 0 {
				return
			}
			group := int(n.thread)
			if n.call == unix.SYS_SETPGID {
				group = cmp.Or(int(int32(n.args[1])), int(int32(n.args[0])), group)
			}
			if group == int(n.thread) || parentOf(group) == int(n.thread) { // any other group exists already, or is not the task's
				arm(group)
			}
			answer := response{id: n.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
			_, _, _ = unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&answer)))
		}
	}()
	return nil
}

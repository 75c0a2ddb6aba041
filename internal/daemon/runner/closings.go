package runner

import (
	"encoding/binary"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// A look at a task's open files finds about one in a thousand of those that it writes in a few microseconds each. But a task with
// its own shared memory has its own mounts, and fanotify reports every file that is written through one of those and no other.

// closings reports the files that a task closes after writing them. It is nil where the kernel cannot.
type closings struct{ descriptor int }

// watchClosings begins to watch the task's mount of a home. Only a supervisor may call it.
func watchClosings(home string) *closings {
	mounts := func(pid int) string {
		name, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/mnt", pid))
		return name
	}
	for _, pid := range children() {
		if own := mounts(pid); own == "" || own == mounts(os.Getpid()) {
			continue
		}
		descriptor, err := unix.FanotifyInit(unix.FAN_CLASS_NOTIF|unix.FAN_NONBLOCK|unix.FAN_CLOEXEC, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC)
		if err != nil {
			return nil
		}
		path := fmt.Sprintf("/proc/%d/root%s", pid, home)
		if unix.FanotifyMark(descriptor, unix.FAN_MARK_ADD|unix.FAN_MARK_MOUNT, unix.FAN_CLOSE_WRITE, unix.AT_FDCWD, path) == nil {
			return &closings{descriptor}
		}
		unix.Close(descriptor) // the process has just ended
	}
	return nil
}

// each calls found with a link to each of the files that have been closed since the last call, up to some hundreds.
func (c *closings) each(found func(link string)) {
	if c == nil {
		return
	}
	const mostEvents = 256
	events := make([]byte, mostEvents*unix.FAN_EVENT_METADATA_LEN)
	size, _ := unix.Read(c.descriptor, events) // it fails if there are none
	for at := 0; at < size; at += unix.FAN_EVENT_METADATA_LEN {
		var event unix.FanotifyEventMetadata
		if _, err := binary.Decode(events[at:], binary.NativeEndian, &event); err != nil || event.Fd == unix.FAN_NOFD {
			continue
		}
		found(fmt.Sprint("/proc/self/fd/", event.Fd))
		unix.Close(int(event.Fd))
	}
}

func (c *closings) close() {
	if c != nil {
		unix.Close(c.descriptor)
	}
}

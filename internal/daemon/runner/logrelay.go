package runner

import (
	"fmt"
	"io"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// A task whose output was its file itself would empty that file with `echo >/dev/stderr`, which opens it anew. So the
// task writes to a pipe, which the supervisor copies to the file. The supervisor's child opens the file, since only it
// has the job's rights and directory, and hands the file and the pipe to the supervisor through a socket.

// relayDescriptor is where a supervisor's child inherits that socket.
const relayDescriptor = 4

// handOverLog has the supervisor copy a new pipe to a file, and returns the end of the pipe to write to.
func handOverLog(file *os.File) (sink int, err error) {
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return 0, err
	}
	return pipe[1], sendLog(file, pipe[0])
}

// sendLog has the supervisor copy a pipe to a file.
func sendLog(file *os.File, output int) error {
	return unix.Sendmsg(relayDescriptor, []byte{1}, unix.UnixRights(int(file.Fd()), output), nil, 0)
}

// logRelay is the supervisor's side.
type logRelay struct {
	childEnd *os.File
	ended    chan struct{} // closed once the task has no process left
	lastWord string        // set before that
	done     chan struct{}
}

// relayLog copies the task's output to its own file, if it hands one over. What the file refuses goes to nodeLog.
func relayLog(account *ids, secrets map[string]string, nodeLog io.Writer) (*logRelay, error) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	r := &logRelay{childEnd: os.NewFile(uintptr(sockets[1]), "relay"), ended: make(chan struct{}), done: make(chan struct{})}
	go func() {
		defer close(r.done)
		file, output := receiveLog(sockets[0])
		if file != nil {
			r.copy(&userLog{file: file, account: account, instead: nodeLog}, output, secrets)
		}
	}()
	return r, nil
}

// receiveLog returns nil if the child has exited, or become the command, without handing over a file.
func receiveLog(socket int) (file, output *os.File) {
	defer unix.Close(socket)
	const descriptorBytes = 4
	control := make([]byte, unix.CmsgSpace(2*descriptorBytes))
	_, size, _, _, err := unix.Recvmsg(socket, make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC)
	if err != nil {
		return nil, nil
	}
	descriptors := descriptorsIn(control[:size])
	if len(descriptors) != 2 {
		return nil, nil
	}
	_ = unix.SetNonblock(descriptors[1], true) // which gives it deadlines, and cannot fail for a pipe
	return os.NewFile(uintptr(descriptors[0]), "the job's log"), os.NewFile(uintptr(descriptors[1]), "output")
}

// descriptorsIn returns those that came with a message on a socket.
func descriptorsIn(control []byte) []int {
	messages, err := unix.ParseSocketControlMessage(control)
	if err != nil || len(messages) != 1 {
		return nil
	}
	descriptors, _ := unix.ParseUnixRights(&messages[0]) // any other message has none
	return descriptors
}

func (r *logRelay) copy(log *userLog, output *os.File, secrets map[string]string) {
	go func() {
		<-r.ended
		_ = output.SetReadDeadline(time.Now().Add(strayOutputPatience))
	}()
	log.open()
	copyMasked(log, output, secrets)
	<-r.ended
	log.close(r.lastWord)
}

// finish returns once the file has all the output of a task that has no process left, and then lastWord.
func (r *logRelay) finish(lastWord string) {
	r.lastWord = lastWord
	close(r.ended)
	<-r.done
}

// userLog writes to the job's own file. Like the node's log, it never fails, so a full quota does not end the job.
type userLog struct {
	file    *os.File
	account *ids
	instead io.Writer
	writes  chan []byte
	results chan written
	failing bool
}

type written struct {
	bytes int
	err   error
}

// open starts a thread that writes with the job's rights, since root would pass its quota and take a disk's reserved room.
func (u *userLog) open() {
	u.writes, u.results = make(chan []byte), make(chan written)
	go func() {
		runtime.LockOSThread() // and never unlocked, so that no other goroutine gets the thread
		err := writeAs(u.account)
		for data := range u.writes {
			result := written{err: err}
			if err == nil {
				result.bytes, result.err = u.file.Write(data)
			}
			u.results <- result
		}
	}()
}

// writeAs gives the calling thread an account's standing with file systems, and no capabilities. Its other ids stay, so the job cannot signal it.
func writeAs(account *ids) error {
	if account == nil {
		return nil
	}
	if err := unix.Setfsgid(account.GID); err != nil {
		return err
	}
	if err := unix.Setfsuid(account.UID); err != nil {
		return err
	}
	var none [2]unix.CapUserData
	return unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0])
}

func (u *userLog) Write(data []byte) (int, error) {
	u.writes <- data
	result := <-u.results
	if result.err != nil {
		if !u.failing {
			fmt.Fprintf(u.instead, "splay: the output goes here for as long as its file refuses it: %v\n", result.err)
		}
		_, _ = u.instead.Write(data[result.bytes:]) // it never fails
	}
	u.failing = result.err != nil
	return len(data), nil
}

// close adds a last word, which the node's log gets in any case, and closes the file.
func (u *userLog) close(lastWord string) {
	if lastWord != "" {
		u.writes <- []byte(lastWord)
		<-u.results
	}
	close(u.writes)
	if err := u.file.Close(); err != nil { // A file server may report a full quota only now.
		fmt.Fprintf(u.instead, "splay: the end of the output may be missing from its file: %v\n", err)
	}
}

package runner

import (
	"bytes"
	"encoding/json"

	"golang.org/x/sys/unix"
)

// A full file system that copies on write refuses even to overwrite the draft of a result. The supervisor
// then stays, and keeps offering the result through a FIFO, which needs no space, until the disk takes it.

// openAnswer opens the task's FIFO for answers without waiting for its other end.
func (d taskDir) openAnswer(mode int) (int, error) {
	return unix.Open(d.path(answerFile), mode|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
}

// offer writes a result to the FIFO, where it stays for as long as the descriptor is open.
func offer(answer int, ended result) {
	data, _ := json.Marshal(ended)                // it has only numbers and a string
	_, _ = unix.Write(answer, append(data, '\n')) // a FIFO that is full holds the result already
}

// offered takes the result that the task's supervisor offers, if there is one.
func (d taskDir) offered() (ended result, ok bool) {
	answer, err := d.openAnswer(unix.O_RDONLY)
	if err != nil {
		return result{}, false
	}
	defer unix.Close(answer)
	data := make([]byte, 1024)
	n, _ := unix.Read(answer, data)
	for line := range bytes.Lines(data[:max(n, 0)]) { // an earlier read may have cut the first
		if json.Unmarshal(line, &ended) == nil {
			return ended, true
		}
	}
	return result{}, false
}

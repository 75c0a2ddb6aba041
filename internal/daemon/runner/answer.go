package runner

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"splay/internal/base/mono"
)

// A full file system that copies on write refuses even to overwrite the draft of a result. The supervisor
// then stays, and keeps offering the result through a FIFO, which needs no space, until the disk takes it.
// It does the same if the disk has stalled.

// openAnswer opens the task's FIFO for answers without waiting for its other end.
func (d taskDir) openAnswer(mode int) (int, error) {
	return unix.Open(d.path(answerFile), mode|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
}

// offer writes a result to the FIFO, where it stays for as long as the descriptor is open.
func offer(answer int, ended result) {
	data, _ := json.Marshal(ended)                // it has only numbers and a string
	_, _ = unix.Write(answer, append(data, '\n')) // a FIFO that is full holds the result already
}

// vacatedLine tells the agent that the task has no process left, while its result waits for the disk.
const vacatedLine = "vacated\n"

// offerAfter keeps offering a result once patience has run out, for as long as the process lives, which
// is until the disk has taken it. logEnd lets readers of the log know of the output that is held up.
// Until then it offers vacatedLine.
func (d taskDir) offerAfter(patience time.Duration, ended result, logEnd func() int64) {
	due := time.Now().Add(patience)
	answer, err := d.openAnswer(unix.O_RDWR)
	if err != nil {
		return // the agent waits for the disk too
	}
	for ; time.Now().Before(due); time.Sleep(min(time.Second, time.Until(due))) {
		_, _ = unix.Write(answer, []byte(vacatedLine)) // a FIFO that is full holds it already
	}
	for ; ; time.Sleep(time.Second) {
		ended.LogEnd = logEnd()
		offer(answer, ended)
	}
}

// tally counts the bytes that a writer has been given, those of a call that has not returned included.
type tally struct {
	io.Writer
	bytes atomic.Int64
	mu    sync.Mutex // for the Writer
}

func (t *tally) Write(data []byte) (int, error) {
	t.bytes.Add(int64(len(data)))
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.Writer.Write(data)
}

// overranLine tells the agent that the task is being stopped for its time limit.
const overranLine = "overran\n"

// endingLine tells the agent the state, exit code, time and length of a command that has gone wrong, while its other processes end.
// It is no JSON, so that no part of it can be taken for a result.
const endingLine = "ending %d %d %d %d.\n"

// outOfMemoryLine comes before an endingLine. It is a line of its own, since the agents of earlier releases must still read that one.
const outOfMemoryLine = "out of memory\n"

func endingLines(ended result, at mono.Time, ran time.Duration) string {
	line := fmt.Sprintf(endingLine, ended.State, ended.ExitCode, at, ran)
	if ended.OutOfMemory {
		return outOfMemoryLine + line
	}
	return line
}

// keepSaying offers a line, to whichever agent runs, until over is closed or the process ends.
func (d taskDir) keepSaying(line string, over <-chan struct{}) {
	answer, err := d.openAnswer(unix.O_RDWR)
	if err != nil {
		return // the task's result says it too
	}
	defer unix.Close(answer)
	for {
		_, _ = unix.Write(answer, []byte(line)) // a FIFO that is full holds it already
		select {
		case <-over:
			return
		case <-time.After(time.Second):
		}
	}
}

// answers is what a supervisor has said through its FIFO.
type answers struct {
	offered, ending  result // whose State is 0 if there is none
	vacated, overran bool
}

// answers takes what the task's supervisor has said since the last call.
func (d taskDir) answers() (said answers) {
	answer, err := d.openAnswer(unix.O_RDONLY)
	if err != nil {
		return said
	}
	defer unix.Close(answer)
	data := make([]byte, 1024)
	n, _ := unix.Read(answer, data)
	for line := range bytes.Lines(data[:max(n, 0)]) { // an earlier read may have cut the first
		var ended result
		if json.Unmarshal(line, &ended) == nil {
			return answers{offered: ended}
		}
		ending := result{Boot: bootID(), OutOfMemory: bytes.Contains(data, []byte(outOfMemoryLine))}
		if _, err := fmt.Sscanf(string(line), endingLine, &ending.State, &ending.ExitCode, &ending.At, &ending.Ran); err == nil {
			said.ending = ending
		}
		said.vacated = said.vacated || string(line) == vacatedLine
		said.overran = said.overran || string(line) == overranLine
	}
	return said
}

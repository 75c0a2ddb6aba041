// Package spool keeps a daemon from waiting for its log, or dying with it. A reader
// of the log may stall or go at any time, and the limits must be kept regardless.
package spool

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"
)

const (
	// capacity is how many bytes may wait to be written. Lines beyond it are dropped.
	capacity = 1 << 20
	// patience is how long Flush waits.
	patience = time.Second
)

// Writer passes what it is given to another writer, in order, and never waits for that one.
type Writer struct {
	to io.Writer

	mu      sync.Mutex
	lines   [][]byte
	size    int           // of lines
	dropped int           // since the last of lines
	drained chan struct{} // nil unless a goroutine is writing, and closed when it has finished
}

// New returns a Writer to to.
func New(to io.Writer) *Writer { return &Writer{to: to} }

// Stderr sends the process's log to standard error through a Writer, which it returns.
func Stderr() *Writer {
	// The signal is caught, since jobs would inherit its being ignored.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	w := New(os.Stderr)
	log.SetOutput(w) // which slog's default logger writes through
	return w
}

// Write queues a line, or drops it if there is no room. It never fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.size >= capacity || w.dropped > 0 {
		w.dropped++
		return len(line), nil
	}
	w.lines, w.size = append(w.lines, bytes.Clone(line)), w.size+len(line)
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.drain()
	}
	return len(line), nil
}

// drain writes a line at a time, so that the lines of processes which share a pipe do not mingle.
func (w *Writer) drain() {
	for lines := w.take(); lines != nil; lines = w.take() {
		for _, line := range lines {
			_, _ = w.to.Write(line) // there is nowhere to report a failure
		}
	}
}

// take returns all that waits, or nil to end the drain.
func (w *Writer) take() [][]byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	lines := w.lines
	if w.dropped > 0 {
		lines = append(lines, fmt.Appendf(nil, "WARN the log's reader fell behind, and %d lines were dropped here\n", w.dropped))
	}
	if w.lines, w.size, w.dropped = nil, 0, 0; lines == nil {
		close(w.drained)
		w.drained = nil
	}
	return lines
}

// Flush waits until all that is queued has been written, but not for long.
func (w *Writer) Flush() {
	w.mu.Lock()
	drained := w.drained
	w.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(patience):
		}
	}
}

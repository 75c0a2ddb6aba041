package runner

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"splay/internal/base/site"
	"splay/internal/daemon/nodelog"
)

const (
	// A log is kept in up to logPieces files, each named for the offset of its
	// first byte, so that dropping the oldest leaves offsets as they were.
	logPieces = 8
	pieceName = "log.%020d"
)

// ReadLog is a [nodelog.Source] of the tasks' standard output and error. In
// place of output that has been dropped, it returns a line that says so.
func (r *Runner) ReadLog(job site.JobID, attempt uint32, offset int64, limit int) (nodelog.Piece, error) {
	k := key{job, attempt}
	r.mu.Lock()
	ended := result{LogEnd: r.logEnds[k]}
	t, current := r.tasks[k]
	if current {
		ended = t.result
	}
	r.mu.Unlock()
	dir := r.dir(k)
	if !current && !dir.exists() {
		return nodelog.Piece{}, fs.ErrNotExist
	}
	if !current {
		_ = dir.load(resultFile, &ended) // which a failing disk may not have taken
	}
	pieces, written := append(dir.pieces(), piece{from: ended.LogEnd}), int64(0)
	for _, p := range pieces {
		written = max(written, p.from+p.size)
	}
	for _, p := range pieces {
		if offset < p.from {
			note := fmt.Appendf(nil, "splay: %d bytes of output were dropped here\n", p.from-offset)
			return nodelog.Piece{Data: note, Next: p.from, Written: written}, nil
		}
		if left := p.from + p.size - offset; left > 0 {
			data, err := dir.readPiece(p.from, offset, min(left, int64(limit)))
			if errors.Is(err, fs.ErrNotExist) {
				continue // dropped just now
			}
			return nodelog.Piece{Data: data, Next: offset + int64(len(data)), Written: written}, err
		}
	}
	return nodelog.Piece{Next: offset, Written: written}, nil
}

type piece struct{ from, size int64 }

func (d taskDir) piecePath(from int64) string { return d.path(fmt.Sprintf(pieceName, from)) }

// pieces returns the log's files, oldest first.
func (d taskDir) pieces() []piece {
	var pieces []piece
	entries, _ := os.ReadDir(string(d)) // none before the task starts
	for _, entry := range entries {
		var from int64
		if _, err := fmt.Sscanf(entry.Name(), pieceName, &from); err != nil {
			continue
		}
		if info, err := entry.Info(); err == nil {
			pieces = append(pieces, piece{from, info.Size()})
		}
	}
	return pieces
}

func (d taskDir) readPiece(from, offset, size int64) ([]byte, error) {
	file, err := os.Open(d.piecePath(from))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, size)
	n, err := file.ReadAt(data, offset-from)
	return data[:n], err
}

func (d taskDir) logBytes() (bytes int64) {
	for _, p := range d.pieces() {
		bytes += p.size
	}
	return bytes
}

// dropLog leaves only an empty last piece, from which readers learn what is gone.
func (d taskDir) dropLog() {
	var end int64
	for _, p := range d.pieces() {
		_ = os.Remove(d.piecePath(p.from))
		end = p.from + p.size
	}
	_ = os.WriteFile(d.piecePath(end), nil, 0o600)
}

// logWriter appends to a task's log. It never fails: a full disk costs the output
// that comes meanwhile, which readers are told of, and neither the job nor what
// it wrote before.
type logWriter struct {
	dir       taskDir
	pieceSize int64
	kept      []piece  // oldest first, and never empty
	file      *os.File // the last of kept, if it is open
	refused   int64    // bytes that the disk did not take, and that no note tells of yet
}

func openLog(dir taskDir, limit int64) *logWriter {
	w := &logWriter{dir: dir, pieceSize: max(1, limit/logPieces), kept: dir.pieces()}
	if len(w.kept) == 0 {
		w.kept = []piece{{}}
	}
	return w
}

func (w *logWriter) Write(data []byte) (int, error) {
	if w.noteRefused() {
		w.refused = int64(len(data) - w.store(data))
	} else {
		w.refused += int64(len(data))
	}
	return len(data), nil
}

// noteRefused says in the log what the disk refused, and reports whether the log is up to date.
func (w *logWriter) noteRefused() bool {
	if w.refused > 0 {
		note := fmt.Appendf(nil, "\nsplay: %d bytes of output were dropped here, since the node's disk was full or failing\n", w.refused)
		if w.store(note) == len(note) {
			w.refused = 0
		}
	}
	return w.refused == 0
}

// store appends data, and returns how much of it the disk took.
func (w *logWriter) store(data []byte) (stored int) {
	for stored < len(data) {
		last := &w.kept[len(w.kept)-1]
		if last.size >= w.pieceSize {
			w.nextPiece()
			continue
		}
		if w.file == nil {
			w.file, _ = os.OpenFile(w.dir.piecePath(last.from), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600) // if nil, the write fails
		}
		n, err := w.file.Write(data[stored:min(int64(len(data)), int64(stored)+w.pieceSize-last.size)])
		last.size, stored = last.size+int64(n), stored+n
		if err != nil {
			break
		}
	}
	return stored
}

// nextPiece follows a piece that is full, and drops the oldest if there are enough.
func (w *logWriter) nextPiece() {
	w.file.Close()
	w.file, w.kept = nil, append(w.kept, piece{from: w.end()})
	for ; len(w.kept) > logPieces; w.kept = w.kept[1:] {
		_ = os.Remove(w.dir.piecePath(w.kept[0].from))
	}
}

func (w *logWriter) end() int64 {
	last := w.kept[len(w.kept)-1]
	return last.from + last.size
}

// Close ends the log and makes it durable. It returns the [result.LogEnd], which tells
// readers of whatever the disk has refused or goes on to lose.
func (w *logWriter) Close() (end int64) {
	w.noteRefused()
	w.file.Close()
	for _, p := range w.kept {
		if file, err := os.Open(w.dir.piecePath(p.from)); err == nil {
			_ = file.Sync()
			file.Close()
		}
	}
	return w.end() + w.refused
}

// Package bounded reads a whole file into memory, up to a limit. A path may lead to
// a device or a pipe that never ends, and its size on the disk says nothing of that.
package bounded

import (
	"bytes"
	"fmt"
	"io"
	"os"
)

// Limits, in bytes.
const (
	// Small is for files that people write, for keys and tokens, and for a process's own records.
	Small = 1 << 20
	// Snapshot is for the whole replicated state: a backup, or a message between controllers. The specs and the events may take
	// 0.7 GiB, and the records of a million jobs and 250,000 nodes about 1 GiB more if every name is at its longest.
	Snapshot = 3 << 30
)

// ReadFile returns what the file at path holds, unless that is over limit bytes.
// Its errors name the file.
func ReadFile(path string, limit int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	return ReadThrough(file, file, limit)
}

// ReadText is ReadFile for a Small file of text. It leaves out the byte-order mark with which some editors begin one.
func ReadText(path string) ([]byte, error) {
	text, err := ReadFile(path, Small)
	return bytes.TrimPrefix(text, []byte("\ufeff")), err
}

// ReadThrough is ReadFile for a file that is open, and is read through r.
func ReadThrough(file *os.File, r io.Reader, limit int64) ([]byte, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return read(file.Name(), r, info.Size(), limit)
}

// Read is ReadFile for a stream, which its errors call name.
func Read(name string, r io.Reader, limit int64) ([]byte, error) { return read(name, r, 0, limit) }

func read(name string, r io.Reader, size, limit int64) ([]byte, error) {
	if size <= limit {
		if data, err := io.ReadAll(io.LimitReader(r, limit+1)); err != nil || int64(len(data)) <= limit {
			return data, err
		}
	}
	return nil, fmt.Errorf("%s: is over the limit of %d MiB", name, limit>>20)
}

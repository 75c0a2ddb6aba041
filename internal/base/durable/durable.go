// Package durable writes files so that a crash or a power cut leaves the old
// contents or the new, and never a mixture.
package durable

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// WriteFile replaces the file at path. Until it is whole, only its owner can read it.
func WriteFile(path string, data []byte, mode fs.FileMode) error {
	return Write(path, mode, func(file io.Writer) error {
		_, err := file.Write(data)
		return err
	})
}

// Write is [WriteFile] for what fill writes. If that fails, the file stays as it was.
func Write(path string, mode fs.FileMode, fill func(io.Writer) error) error {
	dir := filepath.Dir(path)
	draft, err := os.CreateTemp(dir, "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	err = fill(draft)
	if err = errors.Join(err, draft.Chmod(mode), draft.Sync(), draft.Close()); err == nil {
		err = os.Rename(draft.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(draft.Name()))
	}
	return SyncDir(dir)
}

// Update is [WriteFile], unless the file holds the data already.
func Update(path string, data []byte, mode fs.FileMode) error {
	old, err := os.ReadFile(path)
	if err == nil && bytes.Equal(old, data) {
		return nil
	}
	return WriteFile(path, data, mode)
}

// SyncDir makes the names in a directory durable.
func SyncDir(dir string) error {
	file, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// Remove deletes the file at path, if there is one, so that a power cut cannot bring it back.
func Remove(path string) error {
	if err := os.Remove(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return SyncDir(filepath.Dir(path))
}

// MkdirAll makes a directory that only its owner can use, and any above it, and makes their names durable.
// Anybody may pass through those above it, since jobs' homes lie beside an agent's directory.
func MkdirAll(dir string) error { return mkdirAll(dir, 0o700) }

func mkdirAll(dir string, mode fs.FileMode) error {
	parent := filepath.Dir(filepath.Clean(dir))
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) || parent == dir {
		return os.MkdirAll(dir, mode)
	}
	if err := errors.Join(mkdirAll(parent, 0o711), os.MkdirAll(dir, mode)); err != nil {
		return err
	}
	return SyncDir(parent)
}

package durable

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAWriteReplacesTheFileOrLeavesNothingBehind(t *testing.T) {
	dir := t.TempDir()
	file, occupied := filepath.Join(dir, "file"), filepath.Join(dir, "occupied")
	for _, err := range []error{WriteFile(file, []byte("the old"), 0o644), WriteFile(file, []byte("new"), 0o600), os.Mkdir(occupied, 0o700)} {
		if err != nil {
			t.Fatal(err)
		}
	}
	data, _ := os.ReadFile(file)
	if info, _ := os.Stat(file); string(data) != "new" || info.Mode() != 0o600 {
		t.Errorf("the file holds %q, with mode %v", data, info.Mode())
	}
	err := WriteFile(occupied, nil, 0o600)
	if entries, _ := os.ReadDir(dir); err == nil || len(entries) != 2 {
		t.Errorf("writing over a directory gave %v, and left %v", err, entries)
	}
}

func TestADirectoryIsMadeAndAFileRemovedAnyNumberOfTimes(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "a", "b")
	file := filepath.Join(dir, "file")
	for _, err := range []error{Remove(file), MkdirAll(dir), WriteFile(file, nil, 0o600), MkdirAll(dir), Remove(file), Remove(file)} {
		if err != nil {
			t.Fatal(err)
		}
	}
	if entries, err := os.ReadDir(dir); err != nil || len(entries) > 0 {
		t.Errorf("the directory holds %v: %v", entries, err)
	}
}

func TestOnlyTheLastDirectoryIsClosedToOthers(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o022))
	dir := filepath.Join(t.TempDir(), "splay", "agent")
	if err := MkdirAll(dir); err != nil {
		t.Fatal(err)
	}
	for path, want := range map[string]os.FileMode{dir: 0o700, filepath.Dir(dir): 0o711} {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm() != want {
			t.Errorf("%s does not have the mode %v: %v", path, want, err)
		}
	}
}

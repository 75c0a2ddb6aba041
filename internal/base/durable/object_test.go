package durable

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"splay/test/fulldisk"
)

func TestAnObjectIsReadAsItWasWrittenWhetherTheDiskIsFullOrNot(t *testing.T) {
	if !fulldisk.Apart(t) {
		return
	}
	objects := []map[string]int{{}, {"a": 1, "b": 2}, {"a": 3, "b": 2}, {"b": 2, "c": 4}, {"a": 1}}
	for full := range 1 << len(objects) { // each bit is one write's disk
		path := filepath.Join(t.TempDir(), "record.json")
		for i, object := range objects {
			var err error
			write := func() { err = WriteObject(path, object) }
			if full&(1<<i) != 0 {
				fulldisk.While(t, write)
			} else {
				write()
			}
			var got map[string]int
			if err := errors.Join(err, ReadObject(path, &got)); err != nil || !maps.Equal(got, object) {
				t.Fatalf("with disks %05b, %v is read as %v: %v", full, object, got, err)
			}
		}
	}
}

func TestAnEmptiedObjectIsDamaged(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record.json")
	if err := os.WriteFile(path, nil, 0o600); err != nil || ReadObject(path, new(map[string]int)) == nil {
		t.Errorf("it is read: %v", err)
	}
}

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/daemon/archive"
	"splay/internal/daemon/controllerd"
	"splay/internal/daemon/history"
)

// A planted history has so many records of 100 kB, all from before plantedBefore. It takes a controller a few seconds to copy.
const plantedRecords = 500

var plantedBefore = site.Time(time.Now().Add(-24 * time.Hour).UnixNano())

// historyOf opens the history of a controller that does not run.
func (f *five) historyOf(id int) *archive.Store {
	store := archive.New(archive.Config{Path: filepath.Join(f.dir, fmt.Sprint("c", id), controllerd.HistoryFile), Streams: history.Streams()})
	store.Tell(plantedBefore, nil)
	must(0, store.Commit())
	return store
}

// soleWithHistory returns a cluster of one controller, which has a planted history.
func soleWithHistory(t *testing.T) *five {
	f := newFive(t, 1)
	f.running[1].stop()
	store := f.historyOf(1)
	for i := range plantedRecords {
		key := archive.Key{Stream: "meters/readings", At: plantedBefore.Add(-time.Duration(i+1) * time.Minute)}
		store.Put(archive.Record{Key: key, Value: make([]byte, 100_000)})
		if i%100 == 99 {
			must(0, store.Commit())
		}
	}
	store.Close()
	f.boot(1)
	return f
}

func (f *five) requirePlantedHistory(id int) {
	f.Helper()
	store, count := f.historyOf(id), 0
	defer store.Close()
	for record, err := range store.All(nil) {
		if err == nil && record.Stream == "meters/readings" {
			count++
		}
	}
	if count != plantedRecords {
		f.Errorf("controller %d has %d records of %d", id, count, plantedRecords)
	}
}

func TestAControllerIsNotRemovedWhileItAloneHasSomeHistory(t *testing.T) {
	f := soleWithHistory(t)
	f.boot(2)
	f.run("controllers replace --timeout 2m 1 2 " + f.addresses[1])
	f.kill(1, 2)
	f.requirePlantedHistory(2)
}

func TestAControllerThatCannotCopyTheHistorySaysSo(t *testing.T) {
	f := newFive(t, 1)
	must(0, os.MkdirAll(filepath.Join(f.dir, "elsewhere", controllerd.HistoryFile), 0o700)) // so no file can be made
	f.write("c2.yaml", "history_dir: elsewhere\n"+string(must(os.ReadFile(filepath.Join(f.dir, "c2.yaml")))))
	f.boot(2)
	f.run("controllers add 2 " + f.addresses[1])
	f.awaitVoters(2)
	f.shows("controllers", "cannot write the history")
	if output, code := f.try("controllers remove 1 --timeout 6s"); code == 0 || !strings.Contains(output, "history that no other has") {
		t.Errorf("the removal ended with %d: %s", code, output)
	}
}

func TestARestoreKeepsTheHistory(t *testing.T) {
	f := soleWithHistory(t)
	f.run("backup saved")
	f.kill(1)
	must(0, os.RemoveAll(filepath.Join(f.dir, "c1")))
	whole := must(os.ReadFile(filepath.Join(f.dir, "saved")))
	f.write("short", string(whole[:len(whole)/2]))
	if output, code := f.try("controller restore short --config c2.yaml"); code != 2 || !strings.Contains(output, "cut short") {
		t.Errorf("the restore of half a backup ended with %d: %s", code, output)
	}
	f.run("controller restore short --no-history --config c2.yaml")
	f.run("controller restore saved --config c1.yaml")
	f.requirePlantedHistory(1)
}

package agentd

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
)

// The release c5e4e74 wrote the directory, for a node of a cluster that was made for the purpose. It is never written again.
func TestAReleasedNodesRecordOpensWhole(t *testing.T) {
	const released, lastBoot = "testdata/c5e4e74", 1799223621716515
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS(released)); err != nil {
		t.Fatal(err)
	}
	r, err := openRecord(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer r.lock.Close()
	if err := r.nextBoot(time.Unix(0, 0)); err != nil || !r.enrolled() || r.Boot != lastBoot+1 || r.Hardware.NodeFloor() != 5396 {
		t.Errorf("the record is %+v: %v", r, err)
	}

	fields := func(dir string) (all map[string]any) {
		data, err := os.ReadFile(filepath.Join(dir, recordFile))
		if err = errors.Join(err, json.Unmarshal(data, &all)); err != nil {
			t.Fatal(err)
		}
		delete(all, "boot")
		return all
	}
	was, is := fields(released), fields(dir)
	for name := range was {
		if diff := cmp.Diff(was[name], is[name]); diff != "" {
			t.Errorf("%s is written again otherwise:\n%s", name, diff)
		}
	}
}

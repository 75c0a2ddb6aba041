package agentd

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// Each release wrote its directory, for a node of a cluster that was made for the purpose. They are never written again.
func TestAReleasedNodesRecordOpensWhole(t *testing.T) {
	recordOpensWhole(t, "testdata/c5e4e74", 1799223621716515, 5396)
	recordOpensWhole(t, "testdata/064e19d", 1799411579350046, 4800)
}

func TestAReleasedNodesCountsOpenWhole(t *testing.T) {
	const lastBoot = 1799411579350046
	kept := takeCounts(filepath.Join("testdata/064e19d", countsFile), lastBoot, lastBoot+1).now()
	if !slices.ContainsFunc(kept.Meters, func(m wire.Meter) bool { return m.Job == 3 && m.Joules > 0 }) {
		t.Errorf("the running job's count is not among %+v", kept)
	}
}

func recordOpensWhole(t *testing.T, released string, lastBoot uint64, floor site.Watts) {
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS(released)); err != nil {
		t.Fatal(err)
	}
	r, err := openRecord(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer r.lock.Close()
	if err := r.nextBoot(time.Unix(0, 0)); err != nil || !r.enrolled() || r.Boot != lastBoot+1 || r.Hardware.NodeFloor() != floor {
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

package nvml

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"splay/internal/base/site"
	"splay/test/fulldisk"
)

func standing(t *testing.T, dir string) uint64 {
	t.Helper()
	faults, err := OpenFaults(dir, someBoot)
	if err != nil {
		t.Fatal(err)
	}
	xid, _ := faults.Standing(someUUID, Condition{})
	return xid
}

const someUUID, someBoot = "GPU-6f1c2d3e-4a5b-6c7d-8e9f-0a1b2c3d4e5f", "0b0a7c4e-0d5e-4f53-9d1c-5f1e8a3b6c72"

func TestAFatalXidIsRememberedThroughAFullDisk(t *testing.T) {
	if !fulldisk.Apart(t) {
		return
	}
	dir := t.TempDir()
	faults, err := OpenFaults(dir, someBoot)
	fulldisk.While(t, func() {
		err = errors.Join(err, faults.Add(someUUID, 74), faults.Note(someUUID, Condition{Millijoules: 1 << 50}))
	})
	if xid := standing(t, dir); xid != 74 || err != nil {
		t.Errorf("the next agent finds Xid %d: %v", xid, err)
	}
	if err := os.Remove(filepath.Join(dir, FaultsFile)); err != nil || standing(t, dir) != 0 {
		t.Errorf("deleting the file does not clear it: %v", err)
	}
}

func TestAFatalXidIsRecordedOnceTheDiskTakesIt(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "missing")
	faults, _ := OpenFaults(dir, someBoot)
	if faults.Add(someUUID, 74) == nil {
		t.Fatal("the write did not fail")
	}
	if err := errors.Join(os.Mkdir(dir, 0o700), faults.Note("another", Condition{})); err != nil || standing(t, dir) != 74 {
		t.Errorf("the next agent finds none: %v", err)
	}
}

// oneCard is a node whose card keeps the limit that it is given.
type oneCard struct{ limitedTo }

func (*oneCard) Count() int                     { return 1 }
func (*oneCard) Persist(int) error              { return nil }
func (*oneCard) SetLeast(int, site.Watts) error { return nil }
func (*oneCard) Describe(int) (Card, error) {
	return Card{UUID: someUUID, Lowest: 200, Standard: 700}, nil
}

func (n *oneCard) SetLimit(_ int, watts site.Watts) error {
	n.watts = watts
	return nil
}

func TestFlooringOnAFullDiskKeepsTheSitesLimitOnRecord(t *testing.T) {
	if !fulldisk.Apart(t) {
		return
	}
	dir, node := t.TempDir(), &oneCard{limitedTo{watts: 400}}
	var err error
	fulldisk.While(t, func() { _, err = Floor(node, OpenOwnLimits(dir, false)) })
	if err != nil || node.watts != 200 {
		t.Fatalf("it is floored to %v: %v", node.watts, err)
	}
	if _, err := Restore(node, OpenOwnLimits(dir, true)); err != nil || node.watts != 400 {
		t.Errorf("it is given back %v: %v", node.watts, err)
	}
}

func TestALimitThatCannotBeRecordedStaysOnACardThatNobodyCounts(t *testing.T) {
	dir, node := filepath.Join(t.TempDir(), "data"), &oneCard{limitedTo{watts: 400}}
	own := OpenOwnLimits(dir, false)
	if err := os.WriteFile(dir, nil, 0o600); err != nil { // No directory can be made there.
		t.Fatal(err)
	}
	if _, err := Floor(node, own); !errors.Is(err, errUnrecorded) || node.watts != 400 {
		t.Errorf("its limit is %v: %v", node.watts, err)
	}
}

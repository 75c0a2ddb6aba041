package nvml

import (
	"os"
	"path/filepath"
	"testing"
)

// A file that is written in place is empty for a while, and may stay so after a power cut.
func TestTheProofOfBallastIsReplacedWhole(t *testing.T) {
	dir, found := t.TempDir(), &Survey{Cards: []Card{{UUID: "a"}}}
	var files [2]os.FileInfo
	for i, way := range []Ballast{PowerFloor, Filler} {
		err := found.RecordBallast(dir, way)
		if err == nil {
			files[i], err = os.Stat(filepath.Join(dir, proofFile))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if os.SameFile(files[0], files[1]) {
		t.Error("it was written in place")
	}
}

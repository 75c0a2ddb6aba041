package runner

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// Each look comes just after a file was saved, and the next is saved a second later.
func TestATaskThatPausesBetweenItsFilesIsSeenFillingItsHome(t *testing.T) {
	home := t.TempDir()
	var wrote int64
	save := func() {
		if err := os.WriteFile(filepath.Join(home, fmt.Sprint(wrote)), make([]byte, 1<<20), 0o600); err != nil {
			t.Fatal(err)
		}
		wrote += 1 << 20
	}
	var watched time.Duration
	check := bounds{DiskReserve: math.MaxInt64, LargeHome: 1 << 20}.homeCheck(home,
		func() (int64, bool) { return wrote, true },
		func(string, time.Time) bool { watched += policeEvery; return watched >= time.Second })
	for range 10 {
		save()
		if watched = 0; check() != "" {
			return
		}
		time.Sleep(policeEvery)
	}
	t.Error("it was never seen")
}

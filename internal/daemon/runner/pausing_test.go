package runner

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// Each look comes just after a file was saved. A second later the task saves another, or only a line of its log.
func TestATaskThatPausesBetweenItsFilesIsSeenFillingItsHome(t *testing.T) {
	for next, killed := range map[int]bool{1 << 20: true, 10: false} {
		home := t.TempDir()
		var wrote int64
		save := func(size int) {
			if err := os.WriteFile(filepath.Join(home, fmt.Sprint(wrote)), make([]byte, size), 0o600); err != nil {
				t.Fatal(err)
			}
			wrote += int64(size)
		}
		var watched time.Duration
		seen := func(string, time.Time) bool {
			if watched += policeEvery; watched >= time.Second {
				save(next)
			}
			return watched >= time.Second
		}
		check := bounds{DiskReserve: math.MaxInt64, LargeHome: 1 << 20}.homeCheck(home, func() (int64, bool) { return wrote, true }, seen)
		verdict := ""
		for watches := 0; verdict == "" && watches < 2; time.Sleep(policeEvery) {
			save(1 << 20)
			if verdict = check(); watched > 0 {
				watches, watched = watches+1, 0
			}
		}
		if (verdict != "") != killed {
			t.Errorf("with %d bytes next, the verdict is %q", next, verdict)
		}
	}
}

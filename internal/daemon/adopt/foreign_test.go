package adopt

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

func TestOnlyLastingWorkOnAFreeAcceleratorIsForeign(t *testing.T) {
	notes := &Notes{Dir: t.TempDir(), Cards: make([]string, 4)}
	if err := os.WriteFile(filepath.Join(notes.Dir, "1.job"), []byte("gang=a\ngpus=3"), 0o600); err != nil {
		t.Fatal(err)
	}
	var f Foreign
	now := time.Now()
	after := func(d time.Duration, busy, want site.Slots) {
		t.Helper()
		now = now.Add(d)
		f.look(now, notes, func(accelerator int) ([]int, error) {
			if busy&(1<<accelerator) == 0 {
				return nil, nil
			}
			return []int{os.Getpid()}, nil
		})
		if got := f.Slots(); got != want {
			t.Errorf("%04b are foreign, want %04b", got, want)
		}
	}
	// An agent that has restarted does not yet know which accelerators its own jobs have.
	after(0, 0b0111, 0)
	after(time.Minute, 0b0111, 0)
	f.Assign([]wire.Task{{Slots: 0b0001}})
	after(foreignEvery, 0b0111, 0)
	after(foreignEvery, 0b0011, 0)
	after(foreignAfter, 0b0111, 0b1010)
	after(foreignEvery, 0b0001, 0b1000)
}

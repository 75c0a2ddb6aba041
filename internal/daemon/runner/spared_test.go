package runner

import (
	"crypto/rand"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"splay/test/openbug"
)

func TestAFileThatIsUnmappedDuringALookIsNotTheTasksMemory(t *testing.T) {
	rollup := "\nPss: 900 kB\nPss_File: 800 kB\nSwapPss: 5 kB\n"
	held := heldMemory([]int{1}, func(int, string) []byte {
		shown := rollup
		rollup = "\nPss: 100 kB\nPss_File: 0 kB\nSwapPss: 5 kB\n"
		return []byte(shown)
	})
	if held != 105<<10 {
		t.Errorf("105 KiB count as %d", held>>10)
	}
}

// largeHome returns a home with the file "first", on a disk that is nearly full, and a check that has looked once.
// The task writes some bytes before each reading of its count.
func largeHome(t *testing.T, writes int64) (string, check) {
	t.Helper()
	home := t.TempDir()
	writeNoise(t, filepath.Join(home, "first"))
	var total int64
	over := bounds{DiskReserve: math.MaxInt64, LargeHome: 1 << 20}.homeCheck(home, func() (int64, bool) {
		total += writes
		return total, true
	})
	if why := over(); why != "" {
		t.Fatal(why)
	}
	return home, over
}

func writeNoise(t *testing.T, path string) {
	t.Helper()
	noise := make([]byte, 2<<20)
	_, _ = rand.Read(noise) // so that no file system can compress it
	must(t, os.WriteFile(path, noise, 0o600))
}

// holdOpen has the task keep a file open.
func holdOpen(t *testing.T, path string, access int) {
	t.Helper()
	held, err := os.OpenFile(path, access|os.O_CREATE, 0o600)
	must(t, err)
	must(t, os.Chtimes(held.Name(), time.Time{}, time.Now().Add(-time.Hour)))
	task := exec.CommandContext(t.Context(), "sleep", "600")
	task.Stdout = held
	must(t, task.Start())
	t.Cleanup(func() { _ = task.Wait() })
	must(t, held.Close())
}

func TestHardLinksDoNotGrowAHome(t *testing.T) {
	home, over := largeHome(t, 4<<20)
	holdOpen(t, filepath.Join(home, "first"), os.O_WRONLY)
	must(t, os.Link(filepath.Join(home, "first"), filepath.Join(home, "second")))
	if why := over(); why != "" {
		t.Error(why)
	}
}

func TestATaskIsSparedWhenAnotherFillsItsHome(t *testing.T) {
	home, over := largeHome(t, 100)
	holdOpen(t, filepath.Join(home, "second"), os.O_WRONLY)
	writeNoise(t, filepath.Join(home, "second"))
	if why := over(); why != "" {
		t.Error(why)
	}
}

func TestOnlyATaskThatWritesInItsHomeIsKilledForItsGrowth(t *testing.T) {
	for name, c := range map[string]struct {
		file   string
		access int
		killed bool
	}{
		"a writer elsewhere": {"../home2", os.O_WRONLY, false},
		"a reader":           {"second", os.O_RDONLY, false},
		"a lock's holder":    {"lock", os.O_RDWR, false},
		"the writer":         {"second", os.O_WRONLY, true},
	} {
		t.Run(name, func(t *testing.T) {
			home := filepath.Join(t.TempDir(), "home")
			must(t, os.Mkdir(home, 0o700))
			holdOpen(t, filepath.Join(home, c.file), c.access)
			var total int64
			over := bounds{DiskReserve: math.MaxInt64, LargeHome: 1 << 20}.homeCheck(home, func() (int64, bool) {
				total += 4 << 20
				return total, true
			})
			began := time.Now()
			over()
			time.Sleep(10 * time.Since(began)) // the check rests that long
			writeNoise(t, filepath.Join(home, "second"))
			must(t, os.Chtimes(filepath.Join(home, "second"), time.Time{}, time.Now().Add(time.Hour)))
			if why := over(); (why != "") != c.killed {
				t.Errorf("the verdict is %q", why)
			}
		})
	}
}

// The task is seen to write in its home, and has written much, but all of that elsewhere.
func TestATaskThatWritesLittleToItsHomeIsSparedWhenAnotherFillsIt(t *testing.T) {
	home, over := largeHome(t, 4<<20)
	holdOpen(t, filepath.Join(home, "log"), os.O_WRONLY)
	must(t, os.WriteFile(filepath.Join(home, "log"), []byte("a line"), 0o600))
	writeNoise(t, filepath.Join(home, "another task's"))
	if why := over(); why != "" {
		t.Error(why)
	}
}

// The kernel counts no writes for fallocate.
func TestATaskThatAllocatesRoomInAnOpenFileIsSeenFillingItsHome(t *testing.T) {
	home, over := largeHome(t, 0)
	holdOpen(t, filepath.Join(home, "second"), os.O_WRONLY)
	must(t, exec.Command("fallocate", "--length", "4M", filepath.Join(home, "second")).Run())
	if over() == "" {
		t.Error("the task is spared")
	}
}

func TestAHomeCannotBeFilledByAnUnlinkedFile(t *testing.T) {
	home, over := largeHome(t, 4<<20)
	path := filepath.Join(home, "second")
	holdOpen(t, path, os.O_WRONLY)
	writeNoise(t, path)
	must(t, os.Remove(path))
	if over() == "" {
		t.Error("the task is spared")
	}
}

// The process has come and gone between two looks.
func TestAHomeCannotBeFilledByFallocate(t *testing.T) {
	home, over := largeHome(t, 0)
	must(t, exec.Command("fallocate", "--length", "4M", filepath.Join(home, "second")).Run())
	openbug.ExpectAtTimes(t, "a home that fallocate fills is not caught", over() == "", "the task is spared")
}

// The task saved a large file between two looks, and is seen only as it adds a few bytes to an older one.
func TestATaskThatHasAllButStoppedGrowingItsHomeIsSpared(t *testing.T) {
	home, over := largeHome(t, 4<<20)
	writeNoise(t, filepath.Join(home, "second"))
	holdOpen(t, filepath.Join(home, "first"), os.O_WRONLY)
	first, err := os.OpenFile(filepath.Join(home, "first"), os.O_WRONLY|os.O_APPEND, 0)
	must(t, err)
	defer first.Close()
	_, err = first.WriteString("ten bytes.")
	must(t, err)
	if why := over(); why != "" {
		t.Error(why)
	}
}

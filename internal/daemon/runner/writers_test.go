package runner

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// writeSeen writes a file in a home, and has a look find it open.
func writeSeen(t *testing.T, own openFiles, home, name string) string {
	t.Helper()
	file, err := os.Create(filepath.Join(home, name))
	must(t, err)
	_, err = file.WriteString("a shard")
	must(t, err)
	own.look(home, []int{os.Getpid()})
	must(t, file.Close())
	return file.Name()
}

func TestASupervisorKeepsNoFileThatItsTaskHasDeleted(t *testing.T) {
	home, own := t.TempDir(), openFiles{}
	defer own.close()
	for range 20 {
		must(t, os.Remove(writeSeen(t, own, home, "scratch")))
	}
	if own.look(home, nil); len(own) > 0 {
		t.Errorf("it holds %d", len(own))
	}
}

func TestAWatchEndsOnceItHasFoundEnoughFiles(t *testing.T) {
	home, own := t.TempDir(), openFiles{}
	defer own.close()
	writeSeen(t, own, home, "shard")
	began := time.Now()
	own.watch(home, time.Minute, 1)
	if time.Since(began) >= time.Minute {
		t.Error("the task could go on filling its home for the whole span")
	}
}

func TestATaskAnswersForSmallFilesThatItWritesUnderOneNameAndRenames(t *testing.T) {
	for _, names := range []int{1, manySmallFiles} {
		home, own := t.TempDir(), openFiles{}
		defer own.close()
		for i := range 2 * manySmallFiles {
			must(t, os.Rename(writeSeen(t, own, home, "tmp"), filepath.Join(home, fmt.Sprint(i%names))))
		}
		own.look(home, nil)
		if blamed, _ := (census{small: 100}).growthBy(own, census{}, seenFiles{}); (blamed > 0) != (names > 1) {
			t.Errorf("with %d names, it answers for %d bytes of the small files' growth", names, blamed)
		}
	}
}

// The task's own files hold 56 bytes.
func TestATaskWithManySmallFilesIsSparedWhenAnothersFillItsHome(t *testing.T) {
	home, own := t.TempDir(), openFiles{}
	defer own.close()
	for i := range manySmallFiles {
		writeSeen(t, own, home, fmt.Sprint(i))
	}
	blamed, _ := (census{small: 1 << 30}).growthBy(own, census{}, seenFiles{})
	if blamed > 1<<20 {
		t.Errorf("it answers for %d bytes", blamed)
	}
}

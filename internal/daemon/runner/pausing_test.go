package runner

import (
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

func TestATaskThatPausesBetweenItsFilesIsSeenFillingItsHome(t *testing.T) {
	for name, save := range map[string]string{
		"written": "dd if=/dev/urandom bs=1M count=1 of=$i; sleep 1", "allocated": "fallocate --length 1M $i; sleep 0.1",
	} {
		t.Run(name, func(t *testing.T) {
			home := t.TempDir()
			writeNoise(t, filepath.Join(home, "first"))
			task := exec.Command("sh", "-c", "for i in $(seq 600); do "+save+"; done")
			task.Dir, task.SysProcAttr = home, &syscall.SysProcAttr{Setpgid: true}
			must(t, task.Start())
			defer func() {
				_ = syscall.Kill(-task.Process.Pid, syscall.SIGKILL)
				_ = task.Wait()
			}()
			over := bounds{DiskReserve: math.MaxInt64, LargeHome: 1 << 20}.homeCheck(home, func() (int64, bool) { return bytesWritten(home) })
			for began := time.Now(); over() == ""; time.Sleep(policeEvery) {
				if time.Since(began) > time.Minute {
					t.Fatal("the task is spared")
				}
			}
		})
	}
}

func TestOnlyATaskWithManySmallFilesAnswersForTheirGrowth(t *testing.T) {
	names := seenFiles{}
	for i := range manySmallFiles {
		file, err := os.Create(filepath.Join(t.TempDir(), "small"))
		must(t, err)
		grown, _ := census{small: 900}.growthBy(openFiles{{}: file}, census{small: 100}, names)
		must(t, file.Close())
		if many := i+1 == manySmallFiles; (grown == 800) != many {
			t.Errorf("with %d files it answers for %d bytes", i+1, grown)
		}
	}
}

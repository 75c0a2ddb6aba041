package runner

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"splay/internal/power/wire"
)

// withCards gives a node eight cards, whose minor numbers run the other way from their indexes.
func withCards(c *Config) { c.Minor = func(slot int) (int, error) { return 7 - slot, nil } }

// The device files are the test's own. They are only tested for access, so no driver is reached.
func TestATaskCanOpenOnlyItsOwnCards(t *testing.T) {
	const script = `echo "$CUDA_VISIBLE_DEVICES of $SPLAY_NODE_GPUS"; until [ -e made ]; do sleep 0.02; done
		for minor in 0 1 2 3 4 5 6 7 254 255; do [ -w nvidia$minor ] && printf '%s ' $minor; done; echo >/dev/null && echo and null`
	r := newRig(t, shell(script), withCards)
	if !r.Containment().Devices {
		t.Skip("this account or kernel can filter no devices")
	}
	for _, minor := range []uint32{0, 1, 2, 3, 4, 5, 6, 7, 254, 255} {
		path := filepath.Join(r.scratch, fmt.Sprint("nvidia", minor))
		must(t, unix.Mknod(path, unix.S_IFCHR, int(unix.Mkdev(nvidiaMajor, minor))))
		must(t, os.Chmod(path, 0o666))
	}
	r.touch("made")
	r.expectEnd(wire.TaskDone, 0)
	r.expectOutput("0,1 of 2,3\n4 5 254 255 and null\n")

	r.task.Slots = 0
	r.next(shell(script))
	r.expectEnd(wire.TaskDone, 0)
	r.expectOutput(" of \n254 255 and null\n")
}

func TestATaskThatCanOpenEveryCardIsGivenTheNodesNumbers(t *testing.T) {
	r := newRig(t, shell("echo $CUDA_VISIBLE_DEVICES"), withCards, withoutCgroups)
	r.expectEnd(wire.TaskDone, 0)
	r.expectOutput("2,3\n")
	if r.Containment().Devices {
		t.Error("the node claims to filter devices")
	}
}

// Under WSL, a filter hides no card. Tasks that counted theirs from 0 would all use the node's first.
func TestATaskIsGivenTheNodesNumbersIfTheDriverKnowsOfNoDeviceFiles(t *testing.T) {
	r := newRig(t, shell("echo $CUDA_VISIBLE_DEVICES"), withCards, func(c *Config) { c.MinorsAreGuesses = true })
	r.expectEnd(wire.TaskDone, 0)
	r.expectOutput("2,3\n")
	if r.Containment().Devices {
		t.Error("the node claims to keep tasks to their cards")
	}
}

func TestATaskWhoseCardHasNoDeviceIsTheNodesFault(t *testing.T) {
	r := newRig(t, shell("true"), func(c *Config) { c.Minor = func(int) (int, error) { return 0, errors.New("GPU is lost") } })
	if !r.Containment().Devices {
		t.Skip("this account or kernel can filter no devices")
	}
	r.expectEnd(wire.TaskUnfit, 0)
}

func needOwnShm(t *testing.T) {
	t.Helper()
	if err := checkOwnShm(); err != nil {
		t.Skip(err)
	}
}

func TestATasksSharedMemoryIsItsOwnAndEndsWithIt(t *testing.T) {
	needOwnShm(t)
	left := filepath.Join(shmDir, fmt.Sprint("splay-test-", time.Now().UnixNano()))
	defer os.Remove(left)
	r := newRig(t, shell("echo cache >"+left+" && echo $$ && exec sleep 600"))
	command := r.pids(1)[0]
	if _, err := os.Stat(left); err == nil {
		t.Error("the node sees the task's file")
	}
	ours, err := os.Readlink("/proc/self/ns/ipc")
	must(t, err)
	if theirs, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/ipc", command)); theirs == ours {
		t.Error("the task shares the node's System V IPC")
	}
	r.next(shell("test ! -e " + left + " && stat -f -c '%b blocks' " + shmDir))
	r.expectEnd(wire.TaskDone, 0)
	_, size := diskRoom(shmDir)
	r.expectOutput(fmt.Sprint(size/int64(os.Getpagesize()), " blocks"))
}

func TestATaskSeesWhatWasStagedInTheNodesSharedMemory(t *testing.T) {
	needOwnShm(t)
	staged, err := os.MkdirTemp(shmDir, "splay-test-") //nolint:usetesting // it must be there
	must(t, err)
	defer os.RemoveAll(staged)
	must(t, os.Chmod(staged, 0o755))
	must(t, os.WriteFile(filepath.Join(staged, "shard"), []byte("a shard\n"), 0o644))
	must(t, os.WriteFile(staged+".index", []byte("an index\n"), 0o644))
	defer os.Remove(staged + ".index")
	must(t, os.Symlink(staged, staged+".link"))
	defer os.Remove(staged + ".link")
	r := newRig(t, shell(strings.ReplaceAll("cat @/shard @.index && test ! -e @.link", "@", staged)))
	r.expectEnd(wire.TaskDone, 0)
	r.expectOutput("a shard\nan index\n")
}

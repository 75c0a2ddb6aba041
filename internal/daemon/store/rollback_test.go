package store_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"splay/internal/cluster/consensus"
	"splay/internal/daemon/store"
	"splay/test/openbug"
)

// failingDir names the data directory of the process that fails a commit, which may crash.
const failingDir = "SPLAY_TEST_FAILING_DIR"

// failACommit damages a page that the next write does not touch, and then writes with no room.
func failACommit(t *testing.T, dir string) {
	long := &consensus.Batch{Ballot: consensus.Ballot{Term: 3}}
	for index := uint64(56); index < 100; index++ {
		long.Entries = append(long.Entries, consensus.Entry{Index: index, Term: 3, Data: bytes.Repeat([]byte{byte(index)}, 900)})
	}
	write(t, dir, append(deep(), long)...)
	disk, _, err := store.Open(dir)
	check(t, err)
	file, err := os.OpenFile(filepath.Join(dir, "raft.db"), os.O_RDWR, 0)
	check(t, err)
	whole, err := os.ReadFile(file.Name())
	check(t, err)
	size := os.Getpagesize()
	page := bytes.Index(whole, bytes.Repeat([]byte{65}, 900)) / size * size
	_, err = file.WriteAt(bytes.Repeat([]byte{0xa5}, size), int64(page))
	check(t, err)

	var room unix.Rlimit
	check(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &room))
	check(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 1, Max: room.Max}))
	err = disk.Write(&consensus.Batch{Entries: []consensus.Entry{{Index: 100, Term: 3}}})
	check(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &room))
	if err == nil {
		t.Error("the write succeeds")
	}
}

func TestACommitThatFailsBesideADamagedPageDoesNotCrash(t *testing.T) {
	if dir := os.Getenv(failingDir); dir != "" {
		failACommit(t, dir)
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), failingDir+"="+t.TempDir())
	output, err := child.CombinedOutput()
	crashed := bytes.Contains(output, []byte("panic: ")) && bytes.Contains(output, []byte("freepages"))
	if err != nil && !crashed {
		t.Fatalf("%v: %s", err, output)
	}
	// The panic is on a goroutine of bbolt's, which races with the end of the process.
	openbug.ExpectAtTimes(t, "bbolt's rollback walks a damaged page on a goroutine of its own", crashed, "the process said %.100q", output)
}

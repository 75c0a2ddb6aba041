package store_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"go.etcd.io/bbolt"

	"splay/internal/cluster/consensus"
	"splay/internal/daemon/store"
)

var newFixture = flag.Bool("new-fixture", false, "write the fixture of a new format")

func check(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func write(t *testing.T, dir string, batches ...*consensus.Batch) {
	t.Helper()
	disk, _, err := store.Open(dir)
	check(t, err)
	for _, b := range batches {
		check(t, disk.Write(b))
	}
	check(t, disk.Close())
}

func wantStored(t *testing.T, dir string, batches ...*consensus.Batch) {
	t.Helper()
	var model store.Memory
	for _, b := range batches {
		check(t, model.Write(b))
	}
	disk, stored, err := store.Open(dir)
	check(t, err)
	check(t, disk.Close())
	if diff := cmp.Diff(model.Load(), stored, cmpopts.EquateEmpty(), cmp.FilterValues(func(a, b []byte) bool { return len(a)+len(b) > 0 }, cmp.Comparer(bytes.Equal))); diff != "" {
		t.Fatalf("the disk differs from the simulated one:\n%s", diff)
	}
}

func sample() []*consensus.Batch {
	founders := []consensus.Member{{ID: 1, Address: "a:7400"}, {ID: 2, Address: "b:7400"}, {ID: 3, Address: "c:7400"}}
	return []*consensus.Batch{
		consensus.Found(1<<63+5, founders, 40, []byte("the state at forty")),
		{
			Entries: []consensus.Entry{{Index: 41, Term: 2}, {Index: 42, Term: 2, Data: []byte("a command")}, {Index: 43, Term: 3, Change: true, Data: []byte("a change")}},
			Ballot:  consensus.Ballot{Cluster: 1<<63 + 5, Term: 3, Commit: 42},
		},
	}
}

func TestTheDiskAgreesWithTheSimulatedOne(t *testing.T) {
	random, dir := rand.New(rand.NewPCG(1, 1)), t.TempDir()
	all := sample()
	write(t, dir, all...)
	first, last := uint64(40), uint64(43)
	for term := range uint64(40) {
		b := &consensus.Batch{}
		var batches []*consensus.Batch
		if random.IntN(4) == 0 {
			first += 1 + random.Uint64N(last-first+3)
			b.Snapshot = &consensus.Snapshot{Index: first, Term: term, Data: fmt.Append(nil, "state ", first), Leaps: []consensus.Leap{{Index: first, From: 1, To: term}}}
			if b.Reset = first > last || random.IntN(4) == 0; b.Reset {
				last = first
			} else {
				batches = append(batches, &consensus.Batch{Stage: b.Snapshot})
			}
		}
		if count := random.IntN(60); count > 5 {
			last -= random.Uint64N(last-first+1) * random.Uint64N(2)
			for range count {
				last++
				b.Entries = append(b.Entries, consensus.Entry{Index: last, Term: term, Data: bytes.Repeat([]byte{byte(last)}, random.IntN(300))})
			}
		}
		b.Ballot = consensus.Ballot{Cluster: 9, Term: term, Commit: first}
		batches = append(batches, b)
		write(t, dir, batches...)
		all = append(all, batches...)
		wantStored(t, dir, all...)
	}
	if files, _ := os.ReadDir(dir); len(files) != 2 {
		t.Errorf("old snapshots are left: %v", files)
	}
}

func TestAStagedSnapshotChangesNothing(t *testing.T) {
	dir := t.TempDir()
	write(t, dir, append(sample(), &consensus.Batch{Stage: &consensus.Snapshot{Index: 42, Data: []byte("later")}})...)
	wantStored(t, dir, sample()...)
}

func TestAFailedWriteChangesNothingAndCanBeRepeated(t *testing.T) {
	// The limit on a file's size is the whole process's, and would also stop the go command's log of this run.
	if os.Getenv("SPLAY_TEST_ALONE") == "" {
		alone := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		alone.Env = append(os.Environ(), "SPLAY_TEST_ALONE=1")
		if output, err := alone.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		return
	}
	large := make([]byte, 4<<20)
	for name, b := range map[string]*consensus.Batch{
		"entries":  {Entries: []consensus.Entry{{Index: 43, Term: 4, Data: large}}},
		"snapshot": {Snapshot: &consensus.Snapshot{Index: 42, Term: 2, Data: large}},
	} {
		t.Run(name, func(t *testing.T) {
			dir, copied := t.TempDir(), t.TempDir()
			write(t, dir, sample()...)
			disk, _, err := store.Open(dir)
			check(t, err)

			var limit syscall.Rlimit
			check(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit))
			check(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 1 << 20, Max: limit.Max}))
			err = disk.Write(b)
			check(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit))
			if err == nil {
				t.Fatal("it fitted")
			}
			check(t, os.CopyFS(copied, os.DirFS(dir)))
			wantStored(t, copied, sample()...)

			check(t, disk.Write(b))
			check(t, disk.Close())
			wantStored(t, dir, append(sample(), b)...)
		})
	}
}

func TestEveryReleasedFormatOpens(t *testing.T) {
	fixture := func(format int) string { return fmt.Sprint("testdata/format", format) }
	if *newFixture {
		write(t, fixture(store.Format), sample()...)
	}
	for format := 1; format <= store.Format; format++ {
		dir := t.TempDir()
		check(t, os.CopyFS(dir, os.DirFS(fixture(format))))
		wantStored(t, dir, sample()...)
	}
}

func TestANewerFormatIsRefused(t *testing.T) {
	dir := t.TempDir()
	write(t, dir, sample()...)
	db, err := bbolt.Open(filepath.Join(dir, "raft.db"), 0o600, nil)
	check(t, err)
	check(t, db.Update(func(tx *bbolt.Tx) error { return tx.Bucket([]byte("meta")).Put([]byte("format"), []byte("99")) }))
	check(t, db.Close())
	if _, _, err := store.Open(dir); err == nil || !strings.Contains(err.Error(), "format 99") {
		t.Errorf("got %v", err)
	}
}

func TestDamageIsReported(t *testing.T) {
	replace := func(old, with string) func([]byte) []byte {
		return func(data []byte) []byte { return bytes.ReplaceAll(data, []byte(old), []byte(with)) }
	}
	for name, spoil := range map[string]func([]byte) []byte{
		"an entry":     replace("a command", "a commend"),
		"the ballot":   replace(`"Term":3`, `"Term":1`),
		"the snapshot": replace("forty", "fifty"),
		"zeroes":       func(data []byte) []byte { return make([]byte, len(data)) },
		"a cut file":   func(data []byte) []byte { return data[:min(len(data), 3*4096)] },
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			write(t, dir, sample()...)
			paths, _ := filepath.Glob(filepath.Join(dir, "*"))
			for _, path := range paths {
				data, err := os.ReadFile(path)
				check(t, err)
				check(t, os.WriteFile(path, spoil(data), 0o600))
			}
			if _, _, err := store.Open(dir); !errors.Is(err, store.ErrDamaged) {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestTwoProcessesCannotShareADirectory(t *testing.T) {
	dir := t.TempDir()
	disk, _, err := store.Open(dir)
	check(t, err)
	if _, _, err := store.Open(dir); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("got %v", err)
	}
	check(t, disk.Close())
}

package store_test

import (
	"bytes"
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"testing"

	"go.etcd.io/bbolt"
	"golang.org/x/sys/unix"

	"splay/internal/cluster/consensus"
	"splay/internal/daemon/store"
)

var everyBit = flag.Bool("every-bit", false, "flip every bit of raft.db, and not a sample")

// deep returns batches whose log has a branch page, several leaves and a page that overflows.
func deep() []*consensus.Batch {
	b := &consensus.Batch{Ballot: consensus.Ballot{Cluster: 1<<63 + 5, Term: 3, Commit: 55}}
	for i := range uint64(12) {
		b.Entries = append(b.Entries, consensus.Entry{Index: 44 + i, Term: 3, Data: bytes.Repeat([]byte{byte(i)}, 700+5000*int(i/11))})
	}
	return append(sample(), b)
}

func TestAFlippedBitIsRefusedOrHarmless(t *testing.T) { flipBits(t, deep()) }

// A controller stores that an entry is committed only with its next batch, and may have acknowledged the entry before then.
func TestAFlippedBitDropsNoEntryThatIsNotYetStoredAsCommitted(t *testing.T) {
	b := &consensus.Batch{Ballot: consensus.Ballot{Cluster: 1<<63 + 5, Term: 3, Commit: 43}}
	for i := range uint64(4) {
		b.Entries = append(b.Entries, consensus.Entry{Index: 44 + i, Term: 3, Data: bytes.Repeat([]byte{byte(i)}, 700)})
	}
	flipBits(t, append(sample(), b, &consensus.Batch{Ballot: b.Ballot}))
}

// flipBits writes some batches, and requires that the disk opens whole or not at all with any one bit of it flipped.
func flipBits(t *testing.T, batches []*consensus.Batch) {
	dir := t.TempDir()
	write(t, dir, batches...)
	disk, want, err := store.Open(dir)
	check(t, errors.Join(err, disk.Close()))
	file, err := os.OpenFile(filepath.Join(dir, "raft.db"), os.O_RDWR, 0)
	check(t, err)
	defer file.Close()
	whole, err := os.ReadFile(file.Name())
	check(t, err)

	random, refused := rand.New(rand.NewPCG(1, 1)), 0
	for bit := range 8 * len(whole) {
		// The numbers that bbolt follows are at the start of each page.
		at, inPage := bit/8, bit/8%os.Getpagesize()
		if !*everyBit && inPage >= 32 && (inPage >= 256 || random.IntN(8) > 0) {
			continue
		}
		_, err := file.WriteAt([]byte{whole[at] ^ 1<<(bit%8)}, int64(at))
		check(t, err)
		disk, got, err := store.Open(dir)
		switch {
		case errors.Is(err, store.ErrDamaged), err != nil && strings.Contains(err.Error(), "stored in format"):
			refused++
		case err != nil:
			t.Fatalf("bit %d: %v", bit, err)
		default:
			check(t, disk.Close())
			if !reflect.DeepEqual(got, want) {
				t.Fatalf("with bit %d flipped, it opened with %d entries and %+v", bit, len(got.Entries), got.Ballot)
			}
		}
		_, err = file.WriteAt(whole[at:at+1], int64(at))
		check(t, err)
	}
	if t.Logf("%d flips were refused, in %d bytes", refused, len(whole)); refused == 0 {
		t.Error("none was refused")
	}
}

func TestAShortFileIsNewOrDamaged(t *testing.T) {
	for pages := 1; pages < 4; pages++ {
		unused, used := t.TempDir(), t.TempDir()
		db, err := bbolt.Open(filepath.Join(unused, "raft.db"), 0o600, nil)
		check(t, errors.Join(err, db.Close()))
		write(t, used, sample()...)
		for _, dir := range []string{unused, used} {
			check(t, os.Truncate(filepath.Join(dir, "raft.db"), int64(pages*os.Getpagesize())))
		}
		write(t, unused, sample()...)
		wantStored(t, unused, sample()...)
		if _, _, err := store.Open(used); !errors.Is(err, store.ErrDamaged) {
			t.Errorf("a database that was cut to %d pages gives %v", pages, err)
		}
	}
}

func TestALostDatabaseBesideASnapshotIsNoNewDisk(t *testing.T) {
	for name, lose := range map[string]func(path string) error{
		"deleted": os.Remove,
		"emptied": func(path string) error { return os.Truncate(path, 0) },
		"made anew": func(path string) error {
			removed := os.Remove(path)
			db, err := bbolt.Open(path, 0o600, nil)
			return errors.Join(removed, err, db.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			write(t, dir, sample()...)
			check(t, lose(filepath.Join(dir, "raft.db")))
			for start := range 2 { // a supervisor starts it again
				if _, _, err := store.Open(dir); !errors.Is(err, store.ErrDamaged) {
					t.Fatalf("start %d gives %v", start+1, err)
				}
			}
		})
	}
}

func TestDamageWhileRunningBreaksTheDisk(t *testing.T) {
	dir := t.TempDir()
	write(t, dir, deep()...)
	disk, _, err := store.Open(dir)
	check(t, err)
	defer disk.Close()
	file, err := os.OpenFile(filepath.Join(dir, "raft.db"), os.O_RDWR, 0)
	check(t, err)
	defer file.Close()
	whole, err := os.ReadFile(file.Name())
	check(t, err)
	// The page of entry 48 comes to claim two thousand million more after it.
	page := bytes.Index(whole, bytes.Repeat([]byte{4}, 700)) / os.Getpagesize() * os.Getpagesize()
	_, err = file.WriteAt([]byte{0x80}, int64(page+15))
	check(t, err)
	err = disk.Write(&consensus.Batch{Stage: &consensus.Snapshot{Index: 50, Data: []byte("later")}})
	if !errors.Is(err, store.ErrBroken) || !errors.Is(err, store.ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

// Whatever befalls the file of an open store, its writes succeed or say that it is damaged, and it can be closed.
func TestDamageAnywhereWhileRunningNeitherHangsNorCrashes(t *testing.T) {
	source := t.TempDir()
	long := &consensus.Batch{Ballot: consensus.Ballot{Term: 3}}
	for index := uint64(56); index < 100; index++ {
		long.Entries = append(long.Entries, consensus.Entry{Index: index, Term: 3, Data: make([]byte, 900)})
	}
	write(t, source, append(deep(), long)...)
	whole, err := os.ReadFile(filepath.Join(source, "raft.db"))
	check(t, err)
	random, size, refused := rand.New(rand.NewPCG(3, 3)), os.Getpagesize(), 0
	used := (len(bytes.TrimRight(whole, "\x00")) + size - 1) / size
	for trial := range 5 * used {
		dir, page := t.TempDir(), trial/5*size
		check(t, os.CopyFS(dir, os.DirFS(source)))
		disk, _, err := store.Open(dir)
		check(t, err)
		file, err := os.OpenFile(filepath.Join(dir, "raft.db"), os.O_RDWR, 0)
		check(t, err)
		garbage := bytes.Clone(whole[page:][:size])
		switch trial % 5 {
		case 0:
			clear(garbage)
		case 1:
			garbage = whole[random.IntN(used)*size:][:size]
		case 2:
			garbage[random.IntN(48)] ^= 1 << random.IntN(8)
		case 3:
			garbage = bytes.Repeat([]byte{0xa5}, 2*size)
		case 4:
			garbage = nil
			check(t, file.Truncate(int64(page)))
		}
		_, err = file.WriteAt(garbage, int64(page))
		check(t, errors.Join(err, file.Close()))
		for _, b := range []*consensus.Batch{
			{Entries: []consensus.Entry{{Index: 100, Term: 3}}},
			{Ballot: consensus.Ballot{Term: 4}},
			{Entries: []consensus.Entry{{Index: 80, Term: 4}}},
			{Snapshot: &consensus.Snapshot{Index: 70}},
		} {
			err = disk.Write(b)
			if err != nil && (!errors.Is(err, store.ErrDamaged) || !errors.Is(err, store.ErrBroken)) {
				t.Fatalf("trial %d: %v", trial, err)
			}
		}
		if err != nil {
			refused++
		}
		check(t, disk.Close())
	}
	if refused < used {
		t.Errorf("only %d of %d trials found damage", refused, 5*used)
	}
}

func TestNothingIsWrittenAfterAFailedSync(t *testing.T) {
	dir := t.TempDir()
	again := sample()[1]
	write(t, dir, append(sample(), again, again)...)
	disk, _, err := store.Open(dir)
	check(t, err)

	// The null device takes every write and fails every sync. It stands in for the file.
	fd := descriptorOf(t, filepath.Join(dir, "raft.db"))
	saved, err := unix.Dup(fd)
	check(t, err)
	null, err := os.OpenFile(os.DevNull, os.O_RDWR, 0)
	check(t, err)
	check(t, errors.Join(unix.Dup3(int(null.Fd()), fd, 0), null.Close()))
	failed := disk.Write(again)
	check(t, errors.Join(unix.Dup3(saved, fd, 0), unix.Close(saved)))

	if later := disk.Write(again); !errors.Is(failed, unix.EINVAL) || !errors.Is(failed, store.ErrBroken) || !errors.Is(later, store.ErrBroken) {
		t.Errorf("got %v, and then %v", failed, later)
	}
	check(t, disk.Close())
	wantStored(t, dir, sample()...)
}

// descriptorOf returns the descriptor by which this process has a file open for writing.
func descriptorOf(t *testing.T, path string) int {
	t.Helper()
	want, err := os.Stat(path)
	check(t, err)
	links, _ := filepath.Glob("/proc/self/fd/*")
	for _, link := range links {
		if info, err := os.Stat(link); err == nil && os.SameFile(info, want) {
			fd, err := strconv.Atoi(filepath.Base(link))
			check(t, err)
			flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
			check(t, err)
			if flags&unix.O_ACCMODE == unix.O_RDWR {
				return fd
			}
		}
	}
	t.Fatal(path, "is not open")
	return 0
}

// Every shape that the log's tree takes must pass the checks, however it grew and was cut.
func TestAWholeDatabaseIsNeverCalledDamaged(t *testing.T) {
	random, dir := rand.New(rand.NewPCG(2, 2)), t.TempDir()
	write(t, dir, sample()...)
	first, last := uint64(40), uint64(43)
	for round := range 60 {
		b := &consensus.Batch{}
		if round%20 == 19 {
			first += random.Uint64N(last - first)
			b.Snapshot = &consensus.Snapshot{Index: first}
		} else if round%3 == 2 {
			last -= random.Uint64N(last-first) >> random.IntN(8)
		}
		for range 1 + random.IntN(1000)*random.IntN(2) {
			last++
			b.Entries = append(b.Entries, consensus.Entry{Index: last, Data: make([]byte, random.IntN(1<<random.IntN(14)))})
		}
		write(t, dir, b) // which opens it first
	}
}

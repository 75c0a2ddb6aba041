package runner

import (
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// An account's tasks share their home, and the kernel does not say which of them makes it grow. So a task answers for the
// growth of the large files that it is seen to have open for writing. Small files come too quickly for each to be seen, so
// it answers for all of those if it is seen with many. In neither case does it answer for more than it wrote anywhere,
// but for room that was allocated and not written.

const (
	// A file is large if so many like it make a large home.
	largeFilesInHome = 1024
	manySmallFiles   = 8
	// watchFor is how long a task is watched closely after its home last grew.
	watchFor = time.Minute
)

// homeCheck lets a task read or empty a large home on a disk that is nearly full, and write a little there.
func (b bounds) homeCheck(home string, written func() (total int64, known bool)) check {
	var last census
	var blamed, wrote int64
	var grew, next time.Time
	least, smallFiles := int64(math.MaxInt64), map[string]bool{}
	return func() string {
		watched := time.Since(grew) < watchFor
		if free, _ := diskRoom(home); free >= b.DiskReserve || !watched && time.Now().Before(next) {
			return ""
		}
		own := openFiles{}
		defer own.close()
		if watched { // for a random time, so that no rhythm of writes always falls between the watches
			own.watch(home, max(time.Until(next), rand.N(2*policeEvery)))
		}
		began := time.Now()
		before, _ := written() // what is written during this walk may show only in the next
		now := takeCensus(home, own.look(home, descendants(os.Getpid())), b.LargeHome/largeFilesInHome)
		next = began.Add(10 * time.Since(began)) // a home may have millions of files
		var grown int64
		if last.large != nil {
			byWrites, allocated := now.growthBy(own, last, smallFiles)
			if after, known := written(); known {
				byWrites = min(byWrites, max(after-wrote, 0))
			}
			grown = min(byWrites+allocated, now.total-last.total)
		}
		if now.total > last.total && now.total >= b.LargeHome {
			grew = began
		}
		least, last, wrote = min(least, now.total), now, max(wrote, before)
		blamed = min(blamed+max(grown, 0), now.total-least)
		if free, _ := diskRoom(home); free >= b.DiskReserve || now.total < b.LargeHome || blamed < b.LargeHome/16 || grown <= 0 {
			return ""
		}
		return fmt.Sprintf("the disk of the home %s is nearly full, and that home has %d MiB and was still growing; delete some of it, or write elsewhere", home, now.total>>20)
	}
}

type inode struct{ device, number uint64 }

// roomOf returns which file some information is about, and the room that it takes.
func roomOf(info fs.FileInfo) (inode, int64) {
	const blockBytes = 512
	stat := info.Sys().(*syscall.Stat_t)
	return inode{stat.Dev, stat.Ino}, blockBytes * stat.Blocks
}

// A census is the room that a home takes: in all, in its small files, and in each large one.
type census struct {
	total, small int64
	large        map[inode]int64
}

// takeCensus counts a directory, as far as it can be read, and some open files, which may have been unlinked. Each file counts once.
func takeCensus(dir string, open []fs.FileInfo, largeFile int64) census {
	c, counted := census{large: map[inode]int64{}}, map[inode]bool{}
	count := func(info fs.FileInfo, mayRecur bool) {
		file, room := roomOf(info)
		if counted[file] {
			return
		}
		c.total += room
		if room >= largeFile {
			c.large[file] = room
		} else {
			c.small += room
		}
		if mayRecur || room >= largeFile { // a large file may gain its second link during the walk
			counted[file] = true
		}
	}
	for _, info := range open {
		count(info, true)
	}
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, _ error) error {
		if info != nil {
			count(info, info.Sys().(*syscall.Stat_t).Nlink > 1)
		}
		return nil
	})
	return c
}

// growthBy returns the growth since the last census that a task's files may answer for. It adds to the names of its small files.
func (c census) growthBy(own openFiles, last census, smallFiles map[string]bool) (byWrites, allocated int64) {
	hasSmall := false
	for id, file := range own {
		room, large := c.large[id]
		switch grown := room - last.large[id]; {
		case !large:
			hasSmall = true
			if name, err := os.Readlink(linkTo(file)); err == nil && len(smallFiles) < manySmallFiles {
				smallFiles[name] = true
			}
		case grown <= 0:
		case hasUnwritten(file, room):
			allocated += grown
		default:
			byWrites += grown
		}
	}
	if hasSmall && len(smallFiles) == manySmallFiles {
		byWrites += max(c.small-last.small, 0)
	}
	return byWrites, allocated
}

// hasUnwritten reports whether well under a file's room holds data, as after fallocate.
func hasUnwritten(pinned *os.File, room int64) bool {
	file, err := os.OpenFile(linkTo(pinned), os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	var data, end int64
	for data < room-room/4 {
		start, err := file.Seek(end, unix.SEEK_DATA)
		if err != nil {
			return true
		}
		end, err = file.Seek(start, unix.SEEK_HOLE)
		if err != nil || end <= start {
			break
		}
		data += end - start
	}
	return false
}

// bytesWritten returns what the task has written to disks, if the kernel counts that. For a home
// in memory there is only the count of all its writes, which has those to pipes and sockets too.
// The count of a process that has ended passes to its parent, which may be the supervisor.
func bytesWritten(home string) (total int64, known bool) {
	field := "write_bytes:"
	var disk unix.Statfs_t
	if unix.Statfs(home, &disk) == nil && disk.Type == unix.TMPFS_MAGIC {
		field = "wchar:"
	}
	for _, pid := range append([]int{os.Getpid()}, descendants(os.Getpid())...) {
		counts := procFile(pid, "io")
		total += numberAfter(counts, field)
		known = known || len(counts) > 0
	}
	return total, known
}

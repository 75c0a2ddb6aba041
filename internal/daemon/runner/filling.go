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
// growth of the files that it is seen to write, though for that of small ones only once it is seen with many. It does not
// answer for more than it wrote anywhere, but for room that was allocated and not written.

const (
	// A file is large if so many like it make a large home.
	largeFilesInHome = 1024
	manySmallFiles   = 8
	// leastFile is the least room that a new file is taken to cost, since it may be seen before it is written.
	leastFile = 4 << 10
	// mostSmallFiles bounds the names that a supervisor remembers.
	mostSmallFiles = 1 << 16
	// watchFor is how long a task is watched closely after its home last grew.
	watchFor = time.Minute
)

// homeCheck lets a task read or empty a large home on a disk that is nearly full, and write a little there.
func (b bounds) homeCheck(home string, written func() (total int64, known bool)) check {
	var last census
	var blamed, wrote int64
	var grew, next time.Time
	least, smallFiles := int64(math.MaxInt64), seenFiles{}
	mostBlame := b.LargeHome / 16
	// A task that has been seen with so many files is judged at once. The watch is ten times as long as a walk, and it would go on filling.
	enoughFiles := max(int(mostBlame/leastFile), manySmallFiles)
	return func() string {
		watched := time.Since(grew) < watchFor
		if free, _ := diskRoom(home); free >= b.DiskReserve || !watched && time.Now().Before(next) {
			return ""
		}
		own := openFiles{}
		defer own.close()
		if watched { // for a random time, so that no rhythm of writes always falls between the watches
			own.watch(home, max(time.Until(next), rand.N(2*policeEvery)), enoughFiles)
		}
		began := time.Now()
		before, _ := written() // what is written during this walk may show only in the next
		// The supervisor counts too, since it writes the file of --log.
		now := takeCensus(home, own.look(home, append(descendants(os.Getpid()), os.Getpid())), b.LargeHome/largeFilesInHome)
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
		if free, _ := diskRoom(home); free >= b.DiskReserve || now.total < b.LargeHome || blamed < mostBlame || grown <= 0 {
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

// seenFiles has the room of each small file that a task has been seen with, by name.
type seenFiles map[string]int64

// add records a file, and returns the growth that the task may answer for because of it.
func (s seenFiles) add(file *os.File) (growth int64) {
	name, err := os.Readlink(linkTo(file))
	if err != nil {
		return 0
	}
	info, err := file.Stat()
	if err != nil {
		return 0
	}
	if len(s) >= mostSmallFiles {
		clear(s)
	}
	_, room := roomOf(info)
	before, known := s[name]
	s[name] = max(room, before)
	if known {
		return max(room-before, 0)
	}
	return max(room, leastFile)
}

// growthBy returns the growth since the last census that a task's files may answer for. It adds to the task's small files.
func (c census) growthBy(own openFiles, last census, smallFiles seenFiles) (byWrites, allocated int64) {
	var bySmall int64
	for id, file := range own {
		room, large := c.large[id]
		switch grown := room - last.large[id]; {
		case !large:
			bySmall += smallFiles.add(file)
		case grown <= 0:
		case hasUnwritten(file, room):
			allocated += grown
		default:
			byWrites += grown
		}
	}
	if len(smallFiles) >= manySmallFiles {
		byWrites += min(bySmall, max(c.small-last.small, 0))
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

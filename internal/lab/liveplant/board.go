package liveplant

import (
	"fmt"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"splay/internal/base/histogram"
)

// Board is the memory that a plant shares with its nodes' agents and guards, in
// the place of a device's registers. Reading it takes no system call, and neither
// side can block the other by dying or freezing.
type Board struct {
	path  string
	words []atomic.Uint64
}

// The words at the head of a board. A block for each node follows.
const (
	wordFirst = iota
	wordCount
	wordAccelerators
	wordRoundTrips = 8 // the first of a histogram
	headerWords    = wordRoundTrips + histogram.Buckets
)

// The words at the head of a node's block: what its cards accept, how long a write
// blocks, and when the writes that have been begun will have returned.
const (
	wordFloor = iota
	wordPeak
	wordBallast
	wordQuickestWrite
	wordSlowestWrite
	wordWritesDone
	specWords
)

const (
	holdsPerNode         = 64
	writesPerAccelerator = 16
)

func blockWords(accelerators int) int {
	return specWords + 3*accelerators + ringWords(accelerators*writesPerAccelerator, writeWidth) + ringWords(holdsPerNode, holdWidth)
}

// newBoard makes a board that has no name in any file system, and so is never
// left behind. It lasts as long as this process.
func newBoard(first, count, accelerators int) (*Board, error) {
	fd, err := unix.MemfdCreate("splay-plant", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("the plant's memory: %w", err)
	}
	if err := unix.Ftruncate(fd, int64(8*(headerWords+count*blockWords(accelerators)))); err != nil {
		return nil, fmt.Errorf("the plant's memory: %w", err)
	}
	b, err := OpenBoard(fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), fd))
	if err != nil {
		return nil, err
	}
	b.words[wordFirst].Store(uint64(first))
	b.words[wordCount].Store(uint64(count))
	b.words[wordAccelerators].Store(uint64(accelerators))
	return b, nil
}

// OpenBoard maps, for the life of this process, the board at a plant's [Plant.BoardPath].
func OpenBoard(path string) (*Board, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, fmt.Errorf("the plant is not running: %w", err)
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map the plant's memory: %w", err)
	}
	return &Board{path, unsafe.Slice((*atomic.Uint64)(unsafe.Pointer(&memory[0])), len(memory)/8)}, nil
}

// CountRoundTrip tells the meter how long a node waited for a reply.
func (b *Board) CountRoundTrip(d time.Duration) { b.words[wordRoundTrips+histogram.Bucket(d)].Add(1) }

// RoundTrips returns all that the plant's nodes have counted.
func (p *Plant) RoundTrips() (counts histogram.Counts) {
	for i := range counts {
		counts[i] = int64(p.board.words[wordRoundTrips+i].Load())
	}
	return counts
}

// Device returns one node's accelerators, by the node's index in the site.
func (b *Board) Device(node int) *Device {
	accelerators := int(b.words[wordAccelerators].Load())
	size := blockWords(accelerators)
	block := b.words[headerWords+(node-int(b.words[wordFirst].Load()))*size:][:size]
	cards, holds := block[specWords:], size-ringWords(holdsPerNode, holdWidth)
	return &Device{
		spec: block[:specWords], readings: cards[:accelerators], limits: cards[accelerators : 2*accelerators],
		counters: cards[2*accelerators : 3*accelerators],
		writes:   ring{block[specWords+3*accelerators : holds], writeWidth}, holds: ring{block[holds:], holdWidth},
		reporter: rand.Int64(),
	}
}

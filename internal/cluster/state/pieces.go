package state

import (
	"encoding/binary"
	"hash/crc32"
)

// pieceBytes is the size at which a piece is closed.
const pieceBytes = 1 << 20

// pieces collects a snapshot without ever copying much of it at once. Go cannot interrupt a copy, and its garbage collector
// holds the other goroutines up while it waits for one. A single buffer that doubled at 64 MiB could so cost a leader its term.
type pieces struct {
	closed [][]byte
	bytes  int // in those
	open   []byte
}

func (p *pieces) Write(data []byte) (int, error) {
	if len(p.open)+len(data) > pieceBytes {
		p.closed, p.bytes = append(p.closed, p.open), p.bytes+len(p.open)
		p.open = make([]byte, 0, pieceBytes)
	}
	p.open = append(p.open, data...)
	return len(data), nil
}

// joinWithChecksum returns all that was written, and then its CRC-32.
func (p *pieces) joinWithChecksum() []byte {
	whole := make([]byte, 0, p.bytes+len(p.open)+crc32.Size)
	var sum uint32
	for _, piece := range append(p.closed, p.open) {
		whole = append(whole, piece...)
		sum = crc32.Update(sum, crc32.IEEETable, piece)
	}
	return binary.BigEndian.AppendUint32(whole, sum)
}

package testbed

import (
	"encoding/binary"
	"math/bits"
	"time"

	"splay/internal/lab/agenda"
)

// A large site makes two million readings a second. They travel and wait as packed streams: each
// entry is the time since the one before, a byte that marks the numbers that are not 0, and those numbers.

// numbers are what one entry holds beside its time.
type numbers [8]int64

// packer writes a stream, in chunks of whole entries.
type packer struct {
	chunk []byte
	at    time.Duration
}

// add appends an entry. One that is out of order gets the time of the one before.
func (p *packer) add(at time.Duration, values *numbers) {
	p.chunk = append(binary.AppendUvarint(p.chunk, uint64(max(at-p.at, 0))), 0)
	p.at = max(p.at, at)
	marks := len(p.chunk) - 1
	for i, value := range values {
		if value != 0 {
			p.chunk[marks] |= 1 << i
			p.chunk = binary.AppendVarint(p.chunk, value)
		}
	}
}

// cut returns what has been added since the last call.
func (p *packer) cut() []byte {
	chunk := p.chunk
	p.chunk = make([]byte, 0, len(chunk))
	return chunk
}

// unpacker reads a stream. While it has a chunk, the time of the first entry has been read off into at.
type unpacker struct {
	chunks [][]byte
	at     time.Duration
}

// advance reads the next entry's time, and returns it or agenda.Never.
func (u *unpacker) advance() time.Duration {
	if len(u.chunks[0]) == 0 {
		if u.chunks[0], u.chunks = nil, u.chunks[1:]; len(u.chunks) == 0 {
			return agenda.Never
		}
	}
	elapsed, size := binary.Uvarint(u.chunks[0])
	u.chunks[0], u.at = u.chunks[0][size:], u.at+time.Duration(elapsed)
	return u.at
}

func (u *unpacker) read(values *numbers) {
	*values = numbers{}
	rest := u.chunks[0][1:]
	for marks := u.chunks[0][0]; marks != 0; marks &= marks - 1 {
		value, size := binary.Varint(rest)
		values[bits.TrailingZeros8(marks)], rest = value, rest[size:]
	}
	u.chunks[0] = rest
}

// interleaver reads several streams as one, in time order.
type interleaver struct {
	streams []unpacker
	heads   agenda.Queue
}

func (m *interleaver) add(stream int, chunk []byte) {
	if u := &m.streams[stream]; len(chunk) > 0 {
		if u.chunks = append(u.chunks, chunk); len(u.chunks) == 1 {
			m.heads.Set(stream, u.advance())
		}
	}
}

// take hands over the entries before an instant.
func (m *interleaver) take(before time.Duration, use func(stream int, at time.Duration, values *numbers)) {
	var values numbers
	for stream, at := m.heads.First(); at < before; stream, at = m.heads.First() {
		u := &m.streams[stream]
		u.read(&values)
		use(stream, at, &values)
		m.heads.Set(stream, u.advance())
	}
}

// bytes returns how much waits to be taken.
func (m *interleaver) bytes() (sum int) {
	for i := range m.streams {
		for _, chunk := range m.streams[i].chunks {
			sum += len(chunk)
		}
	}
	return sum
}

// Package parts carries a message that is too long for one packet of an ordinary network.
//
// IP would cut such a message into fragments. Some networks drop every fragment, and on the others one lost fragment
// loses them all: a message of 15 is lost 14% of the time where a packet is lost 1%. So splay cuts it up itself,
// and adds parts of Reed-Solomon parity. A message of k parts gets 1 + k/4 more, and any k of them all give it back.
//
// The invariant is that a message arrives whole and unchanged or not at all, and that it arrives with the first k of
// its parts that do, in whatever order and however often each comes. So those who send and take messages know nothing
// of parts, and their proofs, which allow any message to be lost, repeated or late, hold as they are.
//
// One lost part costs nothing. While packets are lost independently, up to one in ten, a message of any length is
// lost less often than one packet is. At 1% it is lost at most 0.06% of the time. No part is asked for again, since
// whoever sends a message soon sends a newer one.
//
// A part is the following, where the message's last piece is padded with zeros:
//
//	message's id 8 | its length, times 2,048, plus this part's index 4 | piece
package parts

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"
)

const (
	// MaxSize is the size of the largest part. A message that is no longer needs no parts.
	MaxSize = headSize + maxPiece
	// MaxMessage is the size of the longest message.
	MaxMessage = 3 << 19

	headSize = 12
	// indexes is more than the parts of any message.
	indexes  = 2048
	maxPiece = 20 * pieceUnit
	// pieceUnit divides the size of every piece, as the code for over 256 parts requires.
	pieceUnit = 64
)

// cut is how a message of some length is divided.
type cut struct{ data, parity, piece int }

func cutOf(length int) cut {
	data := (length + maxPiece - 1) / maxPiece
	units := (length + data*pieceUnit - 1) / (data * pieceUnit)
	return cut{data: data, parity: 1 + data/4, piece: units * pieceUnit}
}

var coders sync.Map // by cut.data

func (c cut) coder() reedsolomon.Encoder {
	coder, known := coders.Load(c.data)
	if !known {
		made, err := reedsolomon.New(c.data, c.parity, reedsolomon.WithCauchyMatrix(), reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
		check(err)
		coder, _ = coders.LoadOrStore(c.data, made)
	}
	return coder.(reedsolomon.Encoder)
}

// check stops on an error of the coder's. It fails only for counts and sizes that no cut has.
func check(err error) {
	if err != nil {
		panic(err)
	}
}

// Split returns the parts of a message that is longer than MaxSize. One over MaxMessage has none, and so is lost.
// The id must differ from that of every other message of the sender's.
func Split(id uint64, message []byte) [][]byte {
	if len(message) > MaxMessage {
		return nil
	}
	c := cutOf(len(message))
	parts, pieces := make([][]byte, c.data+c.parity), make([][]byte, c.data+c.parity)
	for i := range parts {
		part := make([]byte, headSize+c.piece)
		binary.BigEndian.PutUint64(part, id)
		binary.BigEndian.PutUint32(part[8:], uint32(len(message))*indexes+uint32(i))
		copy(part[headSize:], message[min(i*c.piece, len(message)):])
		parts[i], pieces[i] = part, part[headSize:]
	}
	check(c.coder().Encode(pieces))
	return parts
}

// A Joiner remembers its sender's latest maxMessages messages, and keeps at most maxHeld bytes of their parts.
// So a part is too late once that many later messages have overtaken it.
const (
	maxMessages = 32
	maxHeld     = MaxMessage + maxPiece
)

// Joiner puts one sender's messages together again. The zero Joiner is ready.
type Joiner struct {
	messages []message // the oldest first
	held     int       // bytes
}

// message is one that has begun to arrive.
type message struct {
	id     uint64
	length int
	pieces [][]byte // by index; nil once the message has been returned
	count  int      // of those that have come
}

// Take returns the message that a part completes, or nil. It keeps nothing that part refers to.
// Nothing here can tell a forged part, so the caller must know it to be the sender's.
func (j *Joiner) Take(part []byte) []byte {
	if len(part) < headSize {
		return nil
	}
	id, place := binary.BigEndian.Uint64(part), binary.BigEndian.Uint32(part[8:])
	length, index := int(place/indexes), int(place%indexes)
	if length <= MaxSize || length > MaxMessage {
		return nil
	}
	c := cutOf(length)
	if index >= c.data+c.parity || len(part) != headSize+c.piece {
		return nil
	}
	m := j.find(id, length, c)
	if m.pieces == nil || m.pieces[index] != nil {
		return nil
	}
	m.pieces[index] = bytes.Clone(part[headSize:])
	m.count++
	j.held += c.piece

	var whole []byte
	if m.count == c.data {
		check(c.coder().ReconstructData(m.pieces))
		whole = slices.Concat(m.pieces[:c.data]...)[:length]
		j.release(m)
	}
	for len(j.messages) > maxMessages || j.held > maxHeld {
		j.release(&j.messages[0])
		j.messages = slices.Delete(j.messages, 0, 1)
	}
	return whole
}

// find returns the record of a message, which it makes if there is none.
func (j *Joiner) find(id uint64, length int, c cut) *message {
	i := slices.IndexFunc(j.messages, func(m message) bool { return m.id == id && m.length == length })
	if i < 0 {
		i = len(j.messages)
		j.messages = append(j.messages, message{id: id, length: length, pieces: make([][]byte, c.data+c.parity)})
	}
	return &j.messages[i]
}

// release drops a message's pieces. Its record stays, so that the parts which it did not need are ignored.
func (j *Joiner) release(m *message) {
	j.held -= m.count * cutOf(m.length).piece
	m.pieces, m.count = nil, 0
}

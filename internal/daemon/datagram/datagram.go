// Package datagram seals splay's messages for UDP: the leases between agents and
// controllers, and the pings among controllers. It knows nothing of what they say.
//
// A datagram is a header, which is authenticated, and a body, which is also encrypted, with XChaCha20-Poly1305:
//
//	version 1 | kind 1 | from 4 | to 4 | boot 8 | seq 8 | random 16 | body | tag 16
//
// The last 24 bytes of the header are the nonce. Its random part keeps it unique even if a restored disk repeats
// a boot, or a request is answered twice. The servers share one key and number nothing, so theirs rest on that part alone.
//
// The version says whether the body is a message from package codec, or one of the parts that package parts has cut a
// long message into. So whatever a message holds, no datagram is over [MaxSent] bytes, and IP never fragments one.
package datagram

import (
	"bytes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"

	"golang.org/x/crypto/chacha20poly1305"

	"splay/internal/daemon/codec"
	"splay/internal/daemon/parts"
)

const (
	wholeVersion = 3
	partVersion  = 4

	randomStart = 26
	headerSize  = randomStart + 16

	// MaxSent is the size of the largest datagram. With the 48 bytes of IPv6 and UDP, its packet is under 1,400.
	MaxSent = headerSize + parts.MaxSize + chacha20poly1305.Overhead
	// MaxSize is the largest datagram that UDP carries, and so that a socket can be sent.
	MaxSize = 65507
)

// Kind says what a datagram's body is.
type Kind uint8

// The kinds of datagram.
const (
	Request   Kind = iota + 1 // from a node to a controller
	Reply                     // from a controller to a node
	Ping                      // between controllers and allocators, either way
	Enquiry                   // from an allocator to a controller; its body is the Edition that it has
	Listing                   // the answer, if there is a later one; its body is the Roster
	Hail                      // from a node that gets no lease to any controller: see [HailBody]
	Disowning                 // the answer of a restored cluster that has forgotten or revoked the node; its body is the Roster
	Question                  // from a task's node to one of its witnesses; its body is a vouch.Ask
	Vouch                     // the answer, if it is yes; its body is the same
	Call                      // from a server to a standing node: see [CallBody]
)

// Stamp names one message of one start of its sender. A reply carries the
// stamp of the request that it answers.
type Stamp struct{ Boot, Seq uint64 }

// Header is the part of a datagram that tells which key opens it.
type Header struct {
	Kind     Kind
	From, To uint32
	Stamp
}

// ErrForged reports a datagram that was not sealed, as it stands, with the key.
var ErrForged = errors.New("datagram: wrong key, or changed on the way")

// Peek returns a datagram's header, which is only a claim until Open succeeds.
func Peek(packet []byte) (Header, error) {
	if len(packet) < headerSize+chacha20poly1305.Overhead {
		return Header{}, fmt.Errorf("datagram: %d bytes are too few", len(packet))
	}
	if packet[0] < wholeVersion || packet[0] > partVersion {
		return Header{}, fmt.Errorf("datagram: version %d, but this program speaks %d to %d", packet[0], wholeVersion, partVersion)
	}
	be := binary.BigEndian
	return Header{
		Kind: Kind(packet[1]), From: be.Uint32(packet[2:]), To: be.Uint32(packet[6:]),
		Stamp: Stamp{Boot: be.Uint64(packet[10:]), Seq: be.Uint64(packet[18:])},
	}, nil
}

// Key seals and opens datagrams. It is safe for concurrent use.
type Key struct{ aead cipher.AEAD }

// NewKey returns the Key of a shared secret.
func NewKey(secret [chacha20poly1305.KeySize]byte) Key {
	aead, err := chacha20poly1305.NewX(secret[:])
	if err != nil {
		panic(err) // only a wrong size fails, and the type rules that out
	}
	return Key{aead}
}

// Plain replaces the contents of packet with header and message, not yet sealed.
// It is the part of sending that must be done before the message changes.
func Plain(packet *bytes.Buffer, header Header, message any) {
	packet.Reset()
	packet.Grow(headerSize)
	be := binary.BigEndian
	head := append(packet.AvailableBuffer(), wholeVersion, byte(header.Kind))
	head = be.AppendUint32(be.AppendUint32(head, header.From), header.To)
	head = be.AppendUint64(be.AppendUint64(head, header.Boot), header.Seq)
	packet.Write(head[:headerSize])
	codec.Append(packet, message)
	packet.Grow(chacha20poly1305.Overhead)
}

// Seal encrypts what Plain wrote, and gives send each of the datagrams that carry it. A message
// that fits one is sealed in place, so the datagrams are valid until plain is used again.
func (k Key) Seal(plain []byte, send func(packet []byte)) {
	if len(plain)+chacha20poly1305.Overhead <= MaxSent {
		send(k.seal(plain))
		return
	}
	var id [8]byte
	_, _ = rand.Read(id[:])
	for _, part := range parts.Split(binary.BigEndian.Uint64(id[:]), plain[headerSize:]) {
		packet := append(make([]byte, 0, MaxSent), plain[:headerSize]...)
		packet[0] = partVersion
		send(k.seal(append(packet, part...)))
	}
}

func (k Key) seal(plain []byte) []byte {
	head := plain[:headerSize]
	_, _ = rand.Read(head[randomStart:]) // documented never to fail
	return k.aead.Seal(head, nonce(head), plain[len(head):], head)
}

// unseal decrypts a datagram's body in place.
func (k Key) unseal(packet []byte) (body []byte, genuine bool) {
	head := packet[:headerSize]
	sealed := packet[len(head):]
	body, err := k.aead.Open(sealed[:0], nonce(head), sealed, head)
	return body, err == nil
}

func nonce(head []byte) []byte { return head[len(head)-chacha20poly1305.NonceSizeX:] }

// Package datagram seals splay's messages for UDP: the leases between agents and
// controllers, and the pings among controllers. It knows nothing of what they say.
//
// A datagram is a header, which is authenticated, and a body from package codec,
// which is also encrypted, with XChaCha20-Poly1305:
//
//	version 1 | kind 1 | from 4 | to 4 | boot 8 | seq 8 | random 8 | body | tag 16
//
// The last 24 bytes of the header are the nonce. Its random part keeps it unique
// even if a restored disk repeats a boot, or a request is answered twice.
//
// A body that would not fit, as the Book of a site with hundreds of feeders may not, is deflated, and the version says so.
package datagram

import (
	"bytes"
	"compress/flate"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"golang.org/x/crypto/chacha20poly1305"

	"splay/internal/daemon/codec"
)

const (
	version     = 2
	deflated    = 3 // version 2 with a deflated body
	maxInflated = 1 << 20
	nonceStart  = 10
	randomStart = 26
	headerSize  = nonceStart + chacha20poly1305.NonceSizeX

	// MaxSize is the largest datagram that UDP carries.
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
)

// Stamp names one datagram of one start of its sender. A reply carries the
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
	if packet[0] != version && packet[0] != deflated {
		return Header{}, fmt.Errorf("datagram: version %d, but this program speaks %d", packet[0], version)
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
	head := append(packet.AvailableBuffer(), version, byte(header.Kind))
	head = be.AppendUint32(be.AppendUint32(head, header.From), header.To)
	head = be.AppendUint64(be.AppendUint64(head, header.Boot), header.Seq)
	packet.Write(head[:headerSize])
	codec.Append(packet, message)
	if packet.Len()+chacha20poly1305.Overhead > MaxSize {
		deflate(packet)
	}
	packet.Grow(chacha20poly1305.Overhead)
}

// deflate compresses the body of a packet. Writes to a buffer do not fail.
func deflate(packet *bytes.Buffer) {
	body := bytes.Clone(packet.Bytes()[headerSize:])
	packet.Truncate(headerSize)
	packet.Bytes()[0] = deflated
	writer, _ := flate.NewWriter(packet, flate.BestSpeed)
	_, _ = writer.Write(body)
	_ = writer.Close()
}

// Seal encrypts, in place, what Plain wrote, and returns the datagram.
func (k Key) Seal(plain []byte) []byte {
	head := plain[:headerSize]
	_, _ = rand.Read(head[randomStart:]) // documented never to fail
	return k.aead.Seal(head, head[nonceStart:], plain[headerSize:], head)
}

// Open checks a datagram and decodes its body into message. It overwrites packet.
func (k Key) Open(packet []byte, message any) error {
	if _, err := Peek(packet); err != nil {
		return err
	}
	head, sealed := packet[:headerSize], packet[headerSize:]
	body, err := k.aead.Open(sealed[:0], head[nonceStart:], sealed, head)
	if err != nil {
		return ErrForged
	}
	if head[0] == deflated {
		body, err = io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(body)), maxInflated))
		if err != nil {
			return codec.ErrDamaged
		}
	}
	return codec.Decode(body, message)
}

// Keys are those that a peer may be using: one, or two while the cluster's key is rotated. The first seals.
type Keys []Key

// Open is [Key.Open] with whichever key fits, which it returns.
func (keys Keys) Open(packet []byte, message any) (Key, error) {
	last := len(keys) - 1
	for _, key := range keys[:last] {
		if err := key.Open(bytes.Clone(packet), message); !errors.Is(err, ErrForged) {
			return key, err
		}
	}
	return keys[last], keys[last].Open(packet, message)
}

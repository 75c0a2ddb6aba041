package datagram

import (
	"bytes"
	"errors"
	"reflect"
	"sync"

	"splay/internal/base/prefetch"
	"splay/internal/daemon/codec"
	"splay/internal/daemon/parts"
)

// Keys are those that a peer may be using: one, or two while the cluster's key is rotated. The first seals.
type Keys []Key

// Prefetch brings the keys' secrets into the processor's cache.
func (keys Keys) Prefetch() {
	for _, key := range keys {
		prefetch.Value((*byte)(reflect.ValueOf(key.aead).UnsafePointer()))
	}
}

// ErrPartial reports a genuine datagram that completes no message: more parts must come, or enough have.
var ErrPartial = errors.New("datagram: only a part of a message")

// Opener opens the datagrams that come to one socket. The zero Opener is ready, and it is safe for concurrent use.
type Opener struct {
	mu      sync.Mutex
	joiners map[uint32]*parts.Joiner // by sender, so that none can crowd out another's parts
}

// Open checks a datagram, and decodes the message that it holds or completes. It overwrites packet.
// The keys must be those of the sender that the header names. It returns the one that the sender used.
func (o *Opener) Open(keys Keys, packet []byte, message any) (Key, error) {
	header, err := Peek(packet)
	if err != nil {
		return Key{}, err
	}
	key, body, genuine := keys.unseal(packet)
	switch {
	case !genuine:
		return Key{}, ErrForged
	case packet[0] == partVersion:
		body = o.join(header.From, body)
		if body == nil {
			return Key{}, ErrPartial
		}
	}
	return key, codec.Decode(body, message)
}

func (keys Keys) unseal(packet []byte) (key Key, body []byte, genuine bool) {
	last := len(keys) - 1
	for _, key := range keys[:last] {
		body, genuine := key.unseal(bytes.Clone(packet)) // a failure wipes it
		if genuine {
			return key, body, true
		}
	}
	body, genuine = keys[last].unseal(packet)
	return keys[last], body, genuine
}

func (o *Opener) join(from uint32, part []byte) (message []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.joiners == nil {
		o.joiners = map[uint32]*parts.Joiner{}
	}
	if o.joiners[from] == nil {
		o.joiners[from] = new(parts.Joiner)
	}
	return o.joiners[from].Take(part)
}

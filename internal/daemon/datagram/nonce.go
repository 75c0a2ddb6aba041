package datagram

import "encoding/binary"

// HasWeakNonce reports whether a datagram between servers, which [Peek] has taken, has a nonce that release 0.3.0 may have
// used. Those had eight zeros and then only 64 random bits, so some came twice, and whoever recorded both can forge
// any datagram with that nonce for as long as the cluster keeps its key. No later server writes one.
func HasWeakNonce(packet []byte) bool {
	return binary.BigEndian.Uint64(nonce(packet[:headerSize])[8:]) == 0
}

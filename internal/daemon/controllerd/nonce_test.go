package controllerd

import (
	"bytes"
	"testing"

	"golang.org/x/crypto/chacha20poly1305"

	"splay/internal/base/mono"
	"splay/internal/daemon/datagram"
)

func TestAServerTakesNoNonceThatAnEarlierReleaseMayHaveRepeated(t *testing.T) {
	var secret [chacha20poly1305.KeySize]byte
	aead, err := chacha20poly1305.NewX(secret[:])
	if err != nil {
		t.Fatal(err)
	}
	for nonce, rejected := range map[string]uint64{
		"founding" + "randomly" + "repeated":                         0,
		"founding" + "\x00\x00\x00\x00\x00\x00\x00\x00" + "repeated": 1,
	} {
		l := newLeasePlane(founded())
		l.keys.Store(&keys{peer: datagram.Keys{datagram.NewKey(secret)}})
		l.takeRoster = func(mono.Time, *datagram.Roster) {}
		var plain bytes.Buffer
		datagram.Plain(&plain, datagram.Header{Kind: datagram.Listing, From: 2, To: 1, Stamp: datagram.Stamp{Boot: l.boot}}, new(datagram.Roster))
		const headerSize = 42
		head := append(bytes.Clone(plain.Bytes()[:headerSize-len(nonce)]), nonce...)
		l.ping(&datagram.Arrival{Packet: aead.Seal(bytes.Clone(head), []byte(nonce), plain.Bytes()[headerSize:], head)})
		if got := l.rejected.Load(); got != rejected {
			t.Errorf("with the nonce %q, %d datagrams are rejected", nonce, got)
		}
	}
}

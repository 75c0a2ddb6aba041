package datagram

import (
	"bytes"
	"errors"
	"testing"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	"splay/internal/daemon/codec"
	"splay/internal/power/wire"
)

var (
	testKey    = NewKey([32]byte{1})
	testHeader = Header{Kind: Request, From: 7, To: 2, Stamp: Stamp{Boot: 3, Seq: 9}}
)

func sample() *wire.Request {
	return &wire.Request{Node: 7, Draw: 12000, Reports: []wire.Report{{Job: 4, Size: 16}}}
}

func seal(message any) []byte {
	var buffer bytes.Buffer
	Plain(&buffer, testHeader, message)
	return testKey.seal(buffer.Bytes())
}

func open(key Key, packet []byte, message any) error {
	_, err := new(Opener).Open(Keys{key}, packet, message)
	return err
}

func TestRoundTrip(t *testing.T) {
	packet := seal(sample())
	if header, err := Peek(packet); err != nil || header != testHeader {
		t.Fatalf("header %+v, %v", header, err)
	}
	if bytes.Contains(packet, []byte("Draw")) {
		t.Error("the body is readable")
	}
	var got wire.Request
	if err := open(testKey, packet, &got); err != nil {
		t.Fatal(err)
	}
	if diff := cmp.Diff(sample(), &got); diff != "" {
		t.Error(diff)
	}
}

func TestEveryByteIsAuthenticated(t *testing.T) {
	for i := range seal(sample()) {
		packet := seal(sample())
		packet[i] ^= 1
		if open(testKey, packet, new(wire.Request)) == nil {
			t.Errorf("a change of byte %d went unnoticed", i)
		}
	}
	if err := open(NewKey([32]byte{2}), seal(sample()), new(wire.Request)); !errors.Is(err, ErrForged) {
		t.Errorf("another node's key: %v", err)
	}
}

func TestARepeatedStampGetsANewNonce(t *testing.T) {
	if bytes.Equal(seal(sample())[:headerSize], seal(sample())[:headerSize]) {
		t.Error("the nonce was reused")
	}
}

func TestWindowAcceptsEachFreshStampOnce(t *testing.T) {
	const windowSize = 64
	rapid.Check(t, func(t *rapid.T) {
		var window Window
		var latest Stamp
		seen := map[Stamp]bool{}
		for range 200 {
			stamp := Stamp{Boot: latest.Boot + rapid.SampledFrom([]uint64{0, 0, 0, 0, 0, 0, 1}).Draw(t, "restart"), Seq: rapid.Uint64Range(0, 150).Draw(t, "seq")}
			if stamp.Boot > latest.Boot || stamp.Seq > latest.Seq {
				latest = stamp
			}
			want := !seen[stamp] && latest.Seq-stamp.Seq < windowSize
			if got := window.Accept(stamp); got != want {
				t.Fatalf("Accept(%v) = %v with latest %v", stamp, got, latest)
			}
			seen[stamp] = true
			if latest.Boot > 0 && window.Accept(Stamp{Boot: latest.Boot - 1, Seq: 1000}) {
				t.Fatal("accepted an earlier boot")
			}
		}
	})
}

// FuzzOpen feeds the parser what a stranger could send, and then the same bytes
// as the body of a sealed datagram, as a node that has a key could.
func FuzzOpen(f *testing.F) {
	f.Add(seal(sample()))
	f.Add(codec.Encode(sample()))
	f.Add(codec.Encode(&wire.Reply{Assignment: &wire.Assignment{Tasks: []wire.Task{{Job: 1}}}}))
	stranger := NewKey([32]byte{2})
	f.Fuzz(func(t *testing.T, data []byte) {
		if open(stranger, bytes.Clone(data), new(wire.Request)) == nil {
			t.Fatal("opened without the key")
		}
		for _, message := range []any{new(wire.Request), new(wire.Reply)} {
			packet := testKey.seal(append(seal(sample())[:headerSize], data...))
			if err := open(testKey, packet, message); errors.Is(err, ErrForged) {
				t.Fatal("a sealed datagram did not open")
			}
		}
	})
}

func BenchmarkSealAndOpen(b *testing.B) {
	request := sample()
	var buffer bytes.Buffer
	b.ReportAllocs()
	for b.Loop() {
		Plain(&buffer, testHeader, request)
		if err := open(testKey, testKey.seal(buffer.Bytes()), new(wire.Request)); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(seal(request))), "bytes")
}

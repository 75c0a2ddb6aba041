package quiet

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/netip"
	"testing"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestAStreamLargerThanItsBuffersArrivesWhole(t *testing.T) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	sender := must(New(must(net.Dial("tcp", listener.Addr().String())).(Socket)))
	receiver := must(New(must(listener.Accept()).(Socket)))
	defer receiver.Close()
	sent := make([]byte, 16<<20)
	rand.Read(sent)
	go func() {
		must(sender.Write(sent))
		sender.Close()
	}()
	if got := must(io.ReadAll(receiver)); !bytes.Equal(got, sent) {
		t.Errorf("got %d bytes that are not the %d sent", len(got), len(sent))
	}
}

func TestDatagrams(t *testing.T) {
	for _, network := range []string{"udp", "udp4"} {
		conn := must(New(must(net.ListenUDP(network, nil))))
		self := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), conn.LocalAddr().(*net.UDPAddr).AddrPort().Port())
		conn.SendTo([]byte("lease"), self)
		if err := conn.SetReadDeadline(time.Now().Add(30 * time.Second)); err != nil {
			t.Fatal(err)
		}
		buffer := make([]byte, 16)
		if got := buffer[:must(conn.Read(buffer))]; string(got) != "lease" {
			t.Errorf("%s: got %q", network, got)
		}
		conn.Close()
		if _, err := conn.Read(buffer); !errors.Is(err, net.ErrClosed) {
			t.Errorf("%s: a read after closing: %v", network, err)
		}
	}
}

package datagram_test

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"splay/internal/daemon/datagram"
)

func listen(t *testing.T, address string) *datagram.Socket {
	t.Helper()
	socket, _, err := datagram.Listen(address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	return socket
}

// send sends a socket a datagram from itself.
func send(socket *datagram.Socket) { socket.NewSender().SendTo([]byte("hello"), socket.Address()) }

func TestAReaderTellsHowLongADatagramWaited(t *testing.T) {
	socket := listen(t, "127.0.0.1:0")
	reader := socket.NewReader()
	// The kernel begins to stamp a moment after it is first asked to.
	const wait = 30 * time.Millisecond
	for range 100 {
		began := time.Now()
		send(socket)
		time.Sleep(wait)
		batch := reader.Read()
		if len(batch) != 1 || string(batch[0].Packet) != "hello" || batch[0].From != socket.Address() || batch[0].Waited > time.Since(began) {
			t.Fatalf("read %+v", batch)
		}
		if batch[0].Waited >= wait {
			return
		}
	}
	t.Error("no datagram was seen to wait")
}

func TestASocketOnEveryAddressAnswersWhoeverAsked(t *testing.T) {
	server, node := listen(t, ":0"), listen(t, "127.0.0.1:0")
	requests, replies, asker, answerer := server.NewReader(), node.NewReader(), node.NewSender(), server.NewSender()
	to, largest := netip.AddrPortFrom(node.Address().Addr(), server.Address().Port()), bytes.Repeat([]byte{7}, datagram.MaxSize)
	next := func(r *datagram.Reader) datagram.Arrival {
		for {
			if batch := r.Read(); len(batch) > 0 {
				return batch[0]
			}
		}
	}
	allocations := testing.AllocsPerRun(10, func() {
		asker.SendTo(largest, to)
		request := next(requests)
		answerer.SendTo(request.Packet, request.From)
		if reply := next(replies); !bytes.Equal(reply.Packet, largest) || reply.From != to {
			t.Fatalf("%d bytes came back from %v", len(reply.Packet), reply.From)
		}
	})
	if allocations > 0 {
		t.Errorf("an exchange makes %v allocations", allocations)
	}
}

func TestADatagramThatCannotBeSentHoldsUpNoOther(t *testing.T) {
	socket := listen(t, "127.0.0.1:0")
	sender, reader := socket.NewSender(), socket.NewReader()
	sender.Queue([]byte("a"), socket.Address())
	sender.Queue(make([]byte, datagram.MaxSize+1), socket.Address())
	sender.Queue([]byte("nowhere"), netip.AddrPort{})
	sender.SendTo([]byte("b"), socket.Address())
	var got []byte
	for began := time.Now(); len(got) < 2 && time.Since(began) < patience; {
		for _, arrival := range reader.Read() {
			got = append(got, arrival.Packet...)
		}
	}
	if string(got) != "ab" {
		t.Errorf("got %q", got)
	}
}

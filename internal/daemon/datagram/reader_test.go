package datagram_test

import (
	"bytes"
	"math"
	"net/netip"
	"reflect"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/daemon/datagram"
	"splay/internal/power/allocator"
	"splay/internal/power/lease"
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

// A pong that could not be sent would end every lease of the one who asked.
func TestTheLargestBookFitsADatagram(t *testing.T) {
	const gigawatts = 8e9
	surge := site.Surge{Ratio: 1.1, Duration: site.MaxSurgeDuration}
	rating := lease.Rating{Surge: surge, Steps: 160}
	book := &lease.Book{Allocators: make([]site.ControllerID, lease.MaxAllocators)}
	status := &allocator.Status{}
	for i := range lease.MaxFeeders {
		const each = gigawatts / lease.MaxFeeders
		book.Feeders = append(book.Feeders, lease.Feeder{
			Cap: each, InForce: each, Floors: each, Reserved: each, Share: each, Charge: each, Epoch: 1 << 34, Oldest: 1 << 34, Minted: 1 << 34,
			Primary: lease.Incarnation{ID: 1000, Boot: math.MaxUint64}, Surge: surge, Rating: rating, Loosest: rating, Failed: each, Unheard: each,
			Part: lease.Whole, Highest: lease.Whole, Basis: each + site.Watts(i), Away: each - site.Watts(i),
		})
		status.Covers = append(status.Covers, allocator.Cover{Feeder: site.FeederID(i), Epoch: 1 << 34, For: lease.Cover - time.Duration(i)})
	}
	var packet bytes.Buffer
	datagram.Plain(&packet, datagram.Header{}, &allocator.Message{Pong: &lease.Pong{Book: book}, Status: status})
	if packet.Len() > datagram.MaxSize-1000 {
		t.Errorf("it takes %d bytes", packet.Len())
	}
	var got allocator.Message
	key := datagram.NewKey([32]byte{})
	if err := key.Open(key.Seal(packet.Bytes()), &got); err != nil || !reflect.DeepEqual(got.Pong.Book.Feeders, book.Feeders) {
		t.Errorf("it does not arrive whole: %v", err)
	}
}

package datagram_test

import (
	"bytes"
	"math"
	"net"
	"testing"
	"time"

	"splay/internal/allocator"
	"splay/internal/daemon/datagram"
	"splay/internal/lease"
	"splay/internal/site"
)

func TestAReaderTellsHowLongADatagramWaited(t *testing.T) {
	conn, _, err := datagram.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	reader, err := datagram.NewReader(conn)
	if err != nil {
		t.Fatal(err)
	}
	// The kernel begins to stamp a moment after it is first asked to.
	const wait = 30 * time.Millisecond
	for range 100 {
		began := time.Now()
		if _, err := conn.WriteTo([]byte("hello"), conn.LocalAddr()); err != nil {
			t.Fatal(err)
		}
		time.Sleep(wait)
		batch, err := reader.Read()
		if err != nil || len(batch) != 1 || string(batch[0].Packet) != "hello" || batch[0].From != conn.LocalAddr().(*net.UDPAddr).AddrPort() || batch[0].Waited > time.Since(began) {
			t.Fatalf("read %+v, with error %v", batch, err)
		}
		if batch[0].Waited >= wait {
			return
		}
	}
	t.Error("no datagram was seen to wait")
}

// A pong that could not be sent would end every lease of the one who asked.
func TestTheLargestBookFitsADatagram(t *testing.T) {
	const gigawatts = 8e9
	surge := site.Surge{Ratio: 1.1, Duration: site.MaxSurgeDuration}
	rating := lease.Rating{Surge: surge, Steps: 160}
	book := &lease.Book{Allocators: make([]site.ControllerID, lease.MaxAllocators)}
	for range lease.MaxFeeders {
		const each = gigawatts / lease.MaxFeeders
		book.Feeders = append(book.Feeders, lease.Feeder{
			Cap: each, InForce: each, Floors: each, Reserved: each, Share: each, Charge: each, Epoch: 1 << 34, Oldest: 1 << 34, Minted: 1 << 34,
			Primary: lease.Incarnation{ID: 1000, Boot: math.MaxUint64}, Surge: surge, Rating: rating, Loosest: rating,
		})
	}
	var packet bytes.Buffer
	datagram.Plain(&packet, datagram.Header{}, &allocator.Message{Pong: &lease.Pong{Book: book}, Status: &allocator.Status{}})
	if packet.Len() > datagram.MaxSize-1000 {
		t.Errorf("it takes %d bytes", packet.Len())
	}
}

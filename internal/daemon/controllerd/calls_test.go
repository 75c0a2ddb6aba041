package controllerd

import (
	"testing"
	"time"

	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/daemon/datagram"
)

// The calls take the product's own path to real sockets. A lab's delay would copy each packet, and so hide a buffer that they share.
func TestEachCallOfARoundReachesItsOwnNode(t *testing.T) {
	const nodes = 48
	listen := func() *datagram.Socket {
		socket, _, err := datagram.Listen("127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { socket.Close() })
		return socket
	}
	cluster, err := auth.New()
	if err != nil {
		t.Fatal(err)
	}
	l := newLeasePlane(founded())
	l.leases = listen()
	var calls []callee
	var readers []*datagram.Reader
	for node := site.NodeID(1); node <= nodes; node++ {
		socket := listen()
		readers = append(readers, socket.NewReader())
		calls = append(calls, callee{node: node, key: datagram.NewKey(cluster.NodeKey(node, 0)), address: socket.Address()})
	}

	l.sendCalls(calls)

	for i, call := range calls {
		var arrivals []datagram.Arrival
		for began := time.Now(); len(arrivals) == 0 && time.Since(began) < time.Minute; {
			arrivals = readers[i].Read()
		}
		if len(arrivals) != 1 {
			t.Fatalf("node %d got %d datagrams", call.node, len(arrivals))
		}
		if _, err := new(datagram.Opener).Open(datagram.Keys{call.key}, arrivals[0].Packet, new(datagram.CallBody)); err != nil {
			t.Errorf("node %d cannot open its call: %v", call.node, err)
		}
	}
}

package controllerd

import (
	"bytes"
	"testing"

	"splay/internal/base/auth"
	"splay/internal/base/mono"
	"splay/internal/daemon/datagram"
	"splay/internal/power/allocator"
	"splay/internal/power/lease"
	"splay/internal/power/wire"
)

// A node's key depends on its era, which a controller that has just started does not know yet.
func TestARequestIsNotCalledForgedBeforeTheControllerHasCaughtUp(t *testing.T) {
	cluster, err := auth.New()
	if err != nil {
		t.Fatal(err)
	}
	const now = mono.Time(1e9)
	l := newLeasePlane(founded())
	l.keys.Store(&keys{Cluster: cluster})
	l.host = allocator.New(now, allocator.Config{ID: 1, Boot: 1}, l)
	send := func() {
		var packet bytes.Buffer
		datagram.Plain(&packet, datagram.Header{Kind: datagram.Request, From: 5, To: 1}, &datagram.RequestBody{Request: &wire.Request{Node: 5}})
		x, arrival := new(exchange), datagram.Arrival{}
		datagram.NewKey(cluster.NodeKey(5, 7)).Seal(packet.Bytes(), func(sealed []byte) { arrival.Packet = sealed })
		if !l.peek(x, &arrival) || !l.admit(now, x) || l.open(x) {
			t.Fatal("the request was not tried, or it opened")
		}
	}
	if send(); l.rejected.Load() != 0 {
		t.Error("it is refused as forged")
	}
	l.host.Update(now, allocator.Update{Ready: true, Book: &lease.Book{}})
	if send(); l.rejected.Load() != 1 {
		t.Error("once the controller has caught up, an unknown node's request is not counted as refused")
	}
}

package controllerd

import (
	"bytes"
	"encoding/hex"
	"os"
	"strings"
	"testing"

	"splay/internal/base/auth"
	"splay/internal/base/mono"
	"splay/internal/daemon/codec"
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

// A probe has the stamp of the whole request, which would be taken for a repeat if the probe were served.
func TestAProbeIsNeitherServedNorRefused(t *testing.T) {
	cluster, err := auth.New()
	if err != nil {
		t.Fatal(err)
	}
	l := newLeasePlane(founded())
	l.keys.Store(&keys{Cluster: cluster})
	for _, probe := range []bool{true, false} {
		x := &exchange{header: datagram.Header{Kind: datagram.Request, From: 5, To: 1, Released: true}, ready: true}
		var packet bytes.Buffer
		datagram.Plain(&packet, x.header, &datagram.RequestBody{Request: &wire.Request{Node: 5}, Probe: probe})
		datagram.NewKey(cluster.NodeKey(5, 0)).Seal(packet.Bytes(), func(sealed []byte) { x.arrival.Packet = sealed })
		if l.open(x) == probe || l.rejected.Load() != 0 {
			t.Errorf("with Probe %v, it is served as the other should be, or is counted as refused", probe)
		}
	}
}

func TestAnAgentOf064e19dGetsNoLease(t *testing.T) {
	cluster, err := auth.New()
	if err != nil {
		t.Fatal(err)
	}
	messages, err := os.ReadFile("../codec/testdata/064e19d.hex")
	if err != nil {
		t.Fatal(err)
	}
	var sent datagram.RequestBody
	body, _ := hex.DecodeString(strings.Fields(string(messages))[0])
	if _, err := codec.DecodeReleased(body, &sent); err != nil {
		t.Fatal(err)
	}
	l, node := newLeasePlane(founded()), sent.Request.Node
	l.keys.Store(&keys{Cluster: cluster})
	x := &exchange{header: datagram.Header{Kind: datagram.Request, From: uint32(node), To: 1, Released: true}, ready: true}
	var packet, ours bytes.Buffer
	datagram.Plain(&packet, x.header, &sent)
	codec.AppendReleased(&ours, &sent)
	theirs := append(bytes.TrimSuffix(packet.Bytes(), ours.Bytes()), body...)
	datagram.NewKey(cluster.NodeKey(node, 0)).Seal(theirs, func(sealed []byte) { x.arrival.Packet = sealed })
	if l.open(x) || !x.sender.Released {
		t.Error("its request is served, or was not read")
	}
}

package controllerd

import (
	"bytes"
	"cmp"
	"testing"
	"time"

	"splay/internal/base/auth"
	"splay/internal/base/mono"
	"splay/internal/base/site"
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

// clockNews keeps what a Host last told its controller of the clocks.
type clockNews struct {
	*leasePlane
	clocks *allocator.Clocks
}

func (c *clockNews) Tell(news allocator.News) { c.clocks = cmp.Or(news.Clocks, c.clocks) }

// The answer makes the agent start afresh, so no later request of that node has the time.
func TestARestoredControllerTakesTheTimeFromANodeOfTheOldCluster(t *testing.T) {
	const now, remembered = mono.Time(time.Hour), site.Time(24 * time.Hour)
	l, book := newLeasePlane(founded()), &lease.Book{}
	book.SetVoters([]site.ControllerID{1})
	told := &clockNews{leasePlane: l}
	l.host = allocator.New(now, allocator.Config{ID: 1, Boot: 1}, told)
	l.host.Update(now, allocator.Update{Ready: true, Book: book, Applied: 1, Nodes: []allocator.Node{{ID: 5}}})

	x := &exchange{header: datagram.Header{Kind: datagram.Request, From: 5, To: 1, Stamp: datagram.Stamp{Boot: 3, Seq: 1}}, session: new(session)}
	x.request = datagram.RequestBody{Request: &wire.Request{Node: 5, Steady: remembered}, Roster: datagram.Edition{Founding: 6, Version: 1}}
	if l.serve(now, x); x.reply.Reply != nil || x.reply.Roster == nil {
		t.Fatalf("the answer is %+v, and not the new roster alone", x.reply)
	}
	for l.host.Next() < now.Add(time.Second) {
		l.host.Tick(l.host.Next())
	}
	if steady := told.clocks.Steady; len(steady) != 1 || steady[0].Site(now) != remembered {
		t.Errorf("the controller is told that the nodes remember %v", steady)
	}
}

package controllerd

import (
	"bytes"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/consensus"
	"splay/internal/daemon/codec"
	"splay/internal/daemon/datagram"
	"splay/internal/daemon/loop"
	"splay/internal/daemon/peer"
	"splay/internal/power/allocator"
	"splay/internal/power/lease"
	"splay/internal/power/wire"
)

// founded returns a controller of founding 7, whose control loop has room for one frame of telemetry.
func founded() *process {
	p := &process{config: &Config{ID: 1}, directory: newDirectory(map[site.ControllerID]string{2: "c2:7600"})}
	p.control = &controlPlane{process: p, inbox: loop.New(p.outside.Clock, 1, 1)}
	p.roster.Store(&datagram.Roster{Edition: datagram.Edition{Founding: 7, Version: 1}})
	return p
}

func TestAMessageToAFormerControllerMovesNoAllocator(t *testing.T) {
	p := founded()
	p.publish(&datagram.Roster{Allocators: map[site.ControllerID]string{4: "a4:7600"}})
	lane := (&raftPlane{process: p}).route(&consensus.Message{To: 4, Address: "c4:7600"})
	if sent, pinged := p.directory.address(4, lane), p.directory.address(4, peer.Consensus); sent != "c4:7600" || pinged != "a4:7600" {
		t.Errorf("the message goes to %s, and the allocator is looked for at %s", sent, pinged)
	}
}

func TestTelemetryIsTakenOnlyFromThisCluster(t *testing.T) {
	telemetry := bytes.NewBuffer([]byte{telemetryFrame})
	codec.Append(telemetry, &wire.Telemetry{})
	for founding, want := range map[uint64]bool{7: true, 8: false} {
		p := founded()
		s := &stream{control: p.control}
		s.Met("elsewhere:7600")
		s.Frame(2, encodeFounding(founding))
		s.Frame(2, telemetry.Bytes())
		if taken := !p.control.inbox.Offer(func(mono.Time) {}); taken != want {
			t.Errorf("from founding %d, taken is %v", founding, taken)
		}
		if address := p.directory.address(2, 0); address != "c2:7600" {
			t.Errorf("a caller has moved controller 2 to %s", address)
		}
	}
}

func TestOnlyAControllerWithAMajorityAnnouncesItsFounding(t *testing.T) {
	const now = mono.Time(time.Hour)
	for _, voters := range [][]site.ControllerID{{1}, {1, 2, 3}} {
		l, book := newLeasePlane(founded()), &lease.Book{}
		book.SetVoters(voters)
		l.host = allocator.New(now, allocator.Config{ID: 1, Boot: 1}, l)
		l.host.Update(now, allocator.Update{Ready: true, Book: book})
		if announced := l.rosterAfter(now, datagram.Edition{Founding: 8, Version: 1}) != nil; announced != (len(voters) == 1) {
			t.Errorf("hearing only itself of %v, announced is %v", voters, announced)
		}
		if l.rosterAfter(now, datagram.Edition{Founding: 7}) == nil {
			t.Errorf("with %v, it keeps a later roster from its own cluster", voters)
		}
	}
}

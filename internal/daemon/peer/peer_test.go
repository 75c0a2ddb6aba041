package peer

import (
	"crypto/tls"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"splay/internal/base/auth"
	"splay/internal/base/site"
)

type mailbox chan string

func (m mailbox) Met(string) {}
func (m mailbox) Frame(from site.ControllerID, frame []byte) {
	if from == 1 {
		m <- string(frame)
	}
}

func identity(t *testing.T, cluster *auth.Cluster, id site.ControllerID) *auth.Identity {
	t.Helper()
	identity, err := cluster.Controller(id)
	if err != nil {
		t.Fatal(err)
	}
	return identity
}

// pair connects controller 1 to controller 2, whose frames go to the mailbox.
func pair(t *testing.T, box mailbox) *Transport {
	t.Helper()
	cluster, err := auth.New()
	if err != nil {
		t.Fatal(err)
	}
	secure := identity(t, cluster, 2).APIServer()
	secure.NextProtos = []string{Protocol}
	listener, err := tls.Listen("tcp", "127.0.0.1:0", secure)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				if conn := conn.(*tls.Conn); conn.Handshake() == nil {
					_ = Serve(conn, box)
				}
			}()
		}
	}()
	lookup := func(site.ControllerID, Lane) string { return listener.Addr().String() }
	resolved := func(string) netip.Addr { return netip.MustParseAddr("127.0.0.1") }
	return New(t.Context(), "here", identity(t, cluster, 1).PeerClient(), lookup, resolved)
}

func TestFramesArriveInOrderAndOnlyAtTheirController(t *testing.T) {
	box := make(mailbox)
	transport := pair(t, box)
	transport.Send(3, Consensus, []byte("for the controller that used to have this address"))
	want := []string{"a", "", "c"}
	for _, frame := range want {
		transport.Send(2, Consensus, []byte(frame))
	}
	for _, frame := range want {
		select {
		case got := <-box:
			if got != frame {
				t.Fatalf("got %q, want %q", got, frame)
			}
		case <-time.After(30 * time.Second):
			t.Fatalf("%q never came", frame)
		}
	}
	select {
	case got := <-box:
		t.Errorf("got %q", got)
	case <-time.After(200 * time.Millisecond):
	}
}

func TestNothingGoesToAnAddressThatHasChanged(t *testing.T) {
	box := make(mailbox, 1)
	transport := pair(t, box)
	var moved atomic.Bool
	asked, lookup := make(chan struct{}, 8), transport.lookup
	transport.lookup = func(id site.ControllerID, lane Lane) string {
		if moved.Load() {
			asked <- struct{}{}
			return ""
		}
		return lookup(id, lane)
	}
	transport.Send(2, Consensus, []byte("before"))
	<-box
	moved.Store(true)
	transport.Send(2, Consensus, []byte("after"))
	select {
	case <-asked:
	case got := <-box:
		t.Errorf("got %q", got)
	}
}

func TestAControllerWhoseNameCannotBeLookedUpIsSoughtWhereItWas(t *testing.T) {
	box := make(mailbox, 1)
	transport := pair(t, box)
	// No name has an empty label, so the lookup fails and asks no server.
	address := strings.Replace(transport.lookup(2, Telemetry), "127.0.0.1", "c2..invalid", 1)
	transport.lookup = func(site.ControllerID, Lane) string { return address }
	transport.Send(2, Telemetry, []byte("news"))
	select {
	case <-box:
	case <-time.After(10 * time.Second):
		t.Error("the frame never came")
	}
}

func TestAPeerThatDoesNotReadBlocksNobody(t *testing.T) {
	transport := pair(t, make(mailbox))
	frame := make([]byte, 1<<20)
	for range 2 * backlogBytes / len(frame) {
		if !transport.Send(2, Consensus, frame) {
			return
		}
	}
	t.Error("the queue has no bound on its bytes")
}

func TestFramesThatHaveGoneTakeNoRoom(t *testing.T) {
	box := make(mailbox)
	transport := pair(t, box)
	frame := make([]byte, 1<<20)
	for i := range 2 * backlogBytes / len(frame) {
		if !transport.Send(2, Consensus, frame) {
			t.Fatalf("frame %d was dropped", i)
		}
		<-box
	}
}

package datagram_test

import (
	"testing"
	"time"

	"splay/internal/daemon/datagram"
)

// wait begins a Wait, and returns where its result comes.
func wait(watch *datagram.Watch, taken int) <-chan error {
	result := make(chan error, 1)
	go func() { result <- watch.Wait(taken) }()
	return result
}

func woke(result <-chan error, within time.Duration) bool {
	select {
	case err := <-result:
		return err == nil
	case <-time.After(within):
		return false
	}
}

const (
	aWhile   = 150 * time.Millisecond // longer than a Watch counts datagrams for
	patience = 10 * time.Second
)

func newWatch(t *testing.T) (*datagram.Watch, []*datagram.Socket) {
	t.Helper()
	sockets := []*datagram.Socket{listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0")}
	watch, err := datagram.NewWatch(sockets...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { watch.Close() })
	return watch, sockets
}

func TestAnIdleWatchWakesForEachDatagramAndForNothingElse(t *testing.T) {
	watch, sockets := newWatch(t)
	for turn := range 4 {
		socket, result := sockets[turn%2], wait(watch, 1)
		if woke(result, aWhile) {
			t.Fatalf("turn %d: it woke with no datagram", turn)
		}
		if send(socket); !woke(result, patience) {
			t.Fatalf("turn %d: it slept through a datagram", turn)
		}
		socket.NewReader().Read()
		// One that comes between the reading and the waiting must not be missed either.
		if send(socket); !woke(wait(watch, 1), patience) {
			t.Fatalf("turn %d: it slept beside a datagram", turn)
		}
		socket.NewReader().Read()
	}
	result := wait(watch, 0)
	if watch.Close(); <-result == nil {
		t.Error("a closed Watch gave no error")
	}
}

func TestABusyWatchKeepsTheBeatUntilTheDatagramsStop(t *testing.T) {
	watch, sockets := newWatch(t)
	time.Sleep(aWhile)
	send(sockets[0])
	began := time.Now()
	if !woke(wait(watch, 1e9), patience) || time.Since(began) < datagram.Beat {
		t.Fatalf("beside a datagram it waited %v", time.Since(began))
	}
	sockets[0].NewReader().Read()
	result := wait(watch, 0)
	for woke(result, aWhile) {
		if result = wait(watch, 0); time.Since(began) > patience {
			t.Fatal("it keeps the beat with no datagrams")
		}
	}
	if send(sockets[1]); !woke(result, patience) {
		t.Error("idle again, it slept through a datagram")
	}
}

package datagram

import (
	"testing"
	"time"
)

// An allocator listens again at once when its cluster has been restored.
func TestAnAddressIsFreeOnceItsSocketIsClosed(t *testing.T) {
	socket, _, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	sending := make(chan struct{})
	go func() {
		_ = socket.raw.Control(func(uintptr) {
			close(sending)
			time.Sleep(100 * time.Millisecond)
		})
	}()
	<-sending
	if err := socket.Close(); err != nil {
		t.Fatal(err)
	}
	again, _, err := Listen(socket.Address().String())
	if err != nil {
		t.Fatal(err)
	}
	_ = again.Close()
}

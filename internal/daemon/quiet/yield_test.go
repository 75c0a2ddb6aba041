package quiet

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

func TestAYieldLetsAReaderIn(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	yielder, err := NewYielder()
	read, write, pipeErr := os.Pipe()
	if err != nil || pipeErr != nil {
		t.Fatal(err, pipeErr)
	}
	defer func() { _, _, _ = yielder.Close(), read.Close(), write.Close() }()
	var got atomic.Bool
	go func() {
		_, err := read.Read(make([]byte, 1))
		got.Store(err == nil)
	}()
	time.Sleep(10 * time.Millisecond) // The reader is waiting by now, or else can run.
	if _, err := write.Write([]byte{0}); err != nil {
		t.Fatal(err)
	}
	for yields := 0; !got.Load(); yields++ {
		if yielder.Yield(); yields > 10 {
			t.Fatal("the reader has not run")
		}
	}
}

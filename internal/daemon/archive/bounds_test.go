// These use one goroutine, and SQLite is twenty times slower under the race detector.

//go:build !race

package archive

import (
	"bytes"
	"math"
	"os"
	"testing"
	"time"

	"splay/internal/base/site"
)

const day = 24 * time.Hour

func TestAStreamKeepsToItsBytes(t *testing.T) {
	c := newCluster(t, Stream{"x", 30, 2 << 20})
	c.write("a", 2400*time.Minute, time.Minute, 3000)
	c.heal()
	for _, name := range names {
		kept, latest := c.count(name, 0, End), c.count(name, c.now.Add(-672*time.Minute), End)
		if size := len(c.image(name)); kept != 672 || latest != kept || size > 5<<20 {
			t.Errorf("store %s has %d records in %d bytes, of which %d are among the latest 672", name, kept, size, latest)
		}
	}
}

func TestWhatWasDroppedIsNotFetchedAgain(t *testing.T) {
	c := newCluster(t, Stream{"x", 3, 1 << 30})
	c.write("a", 3*day, time.Hour, 10)
	c.heal()
	c.write("a", 10*day, time.Hour, 10)
	c.calls = 0
	c.check(c.stores["a"].repair(t.Context(), c.call, "b"))
	if c.calls != 1 {
		t.Errorf("it took %d calls to find that a peer has only what is too old", c.calls)
	}
}

func TestAWrongClockCostsOnlyWhatItWrites(t *testing.T) {
	for _, wrong := range []time.Duration{20 * 365 * day, -20 * 365 * day} {
		c := newCluster(t, Stream{"x", 10, 1 << 30})
		c.write("a", 20*day, time.Hour, 3000)
		right := c.now
		c.now = c.now.Add(wrong)
		c.write("a", time.Hour, time.Minute, 3000)
		if kept := c.count("a", right.Add(-8*day), right); kept != 8*24 {
			t.Errorf("a clock that was out by %v left %d records of the last 8 days", wrong, kept)
		}
		c.now = right
		c.write("a", 2*day, time.Hour, 3000)
		if all, near := c.count("a", 0, End), c.count("a", c.now.Add(-10*day), c.now); all != near || near < 9*24 {
			t.Errorf("once it is right again, %d of %d records are recent", near, all)
		}
	}
}

func TestAStoreWithNoPeersSalvagesItsDamagedFile(t *testing.T) {
	c := newCluster(t, Stream{"x", 30, 1 << 30})
	c.write("a", 1000*time.Minute, time.Minute, 1000)
	c.restart("a", func(file []byte) []byte {
		size := 4096
		for i, page := 0, file; len(page) >= size; page = page[size:] {
			if bytes.Count(page[:size], []byte{'r'}) > size/2 {
				i++
				if i%20 == 0 {
					clear(page[:size])
				}
			}
		}
		return file
	})
	if kept := c.count("a", 0, End); kept < 930 || kept == 1000 {
		t.Errorf("with one page in 20 lost, %d of 1000 records are left", kept)
	}
	if _, err := os.Stat(c.path("a") + salvaged); err != nil {
		t.Errorf("the damaged file was not kept: %v", err)
	}
	if got := c.stores["a"].SalvagedAlone(); got != "" {
		t.Errorf("a store that has peers warns of %q", got)
	}
	c.stores["a"].Tell(c.now, nil)
	if got := c.stores["a"].SalvagedAlone(); got != c.path("a")+salvaged {
		t.Errorf("a store that has none warns of %q", got)
	}
}

func TestAFullDiskIsReportedAndTheLatestRecordsWait(t *testing.T) {
	c := newCluster(t, Stream{"x", 30, 1 << 30})
	s := c.stores["a"]
	s.config.KeepFree = math.MaxUint64
	for i := range 100 {
		s.Put(Record{Key: Key{Stream: "x", At: epoch + site.Time(i)}, Value: make([]byte, 1<<19)})
	}
	if s.Commit() == nil || s.Problem() == nil || s.pending.bytes > pendingBytes || s.peers["b"].outbox.bytes > outboxBytes {
		t.Errorf("the problem is %v, and %d bytes wait", s.Problem(), s.pending.bytes)
	}
	s.config.KeepFree = 0
	c.check(s.Commit())
	c.restart("a", func(file []byte) []byte { return file })
	if kept := c.count("a", epoch+60, End); kept != 40 || s.Problem() != nil {
		t.Errorf("%d of the latest 40 were written once there was room, and the problem is %v", kept, s.Problem())
	}
}

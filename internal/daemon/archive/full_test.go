package archive

import (
	"os"
	"testing"
	"time"
)

func TestADamagedFileThatThereIsNoRoomToCopyGivesWayToAPeersCopy(t *testing.T) {
	t.Parallel()
	c := newCluster(t, Stream{"x", 30, 1 << 30})
	c.write("a", 50*time.Hour, time.Hour, 100)
	c.heal()
	a := c.stores["a"]
	a.damaged, a.config.KeepFree = true, 1<<62
	for _, peerIsWhole := range []bool{false, true} {
		c.stores["b"].caughtUp = peerIsWhole
		_, _ = a.keepingTouch(c.call)(t.Context(), "b", &Request{})
		_ = a.Commit()
		if _, err := os.Stat(c.path("a") + salvaging); (err != nil) != peerIsWhole {
			t.Fatalf("that a peer has a whole copy is %v, and the damaged file gives %v", peerIsWhole, err)
		}
	}
	c.heal()
	if has := c.count("a", 0, End); has != 50 {
		t.Errorf("it has %d records of 50", has)
	}
}

func TestARestartedStoreOnFullDisksServesWhatTheOthersHaveInMemory(t *testing.T) {
	t.Parallel()
	c := newCluster(t, Stream{"x", 30, 1 << 30})
	c.stores["b"].Put(Record{Key: Key{Stream: "x", At: epoch - 1}})
	for _, name := range names {
		c.stores[name].config.KeepFree = 1 << 62
		c.stores[name].Put(Record{Key: Key{Stream: "x", At: epoch}})
		_ = c.stores[name].Commit()
	}
	for try := 0; try < 3 && !c.stores["a"].CaughtUp(); try++ {
		c.stores["a"].standBack(t.Context(), c.call, others("a"))
	}
	if serves, has := c.stores["a"].CaughtUp(), c.count("a", 0, End); !serves || has != 2 {
		t.Errorf("that it serves is %v, with %d records of 2", serves, has)
	}
}

package archive

import "testing"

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

package archive

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"splay/internal/daemon/cpushare"
)

// run starts the first store's own goroutines.
func (c *cluster) run(call Call) {
	var running sync.WaitGroup
	running.Go(func() { c.stores["a"].Run(c.t.Context(), call) })
	c.t.Cleanup(running.Wait)
}

func (c *cluster) await(what string, done func() bool) {
	c.t.Helper()
	for began := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			c.t.Fatal("gave up waiting until", what)
		}
	}
}

func TestAHungDiskHoldsUpNoWriterPeerOrOtherReader(t *testing.T) {
	t.Parallel()
	c := newCluster(t, Stream{"x", 30, 1 << 30})
	c.stores["a"].file.turn <- struct{}{}
	defer func() { <-c.stores["a"].file.turn }()
	c.run(func(_ context.Context, address string, request *Request) (*Response, error) {
		return c.stores[address].Answer(request, nil)
	})
	c.stores["a"].Put(Record{Key: Key{Stream: "x", At: epoch}})
	for _, name := range others("a") {
		c.await("the others serve the record", func() bool { return c.count(name, 0, End) == 1 })
	}

	turns := cpushare.New(1)
	task, err := turns.Begin(t.Context(), "", "the history's reader", time.Minute)
	c.check(err)
	defer task.End()
	var served atomic.Bool
	go func() {
		other, _ := turns.Begin(t.Context(), "", "another", time.Minute)
		served.Store(true)
		other.End()
	}()
	for _, err := range c.stores["a"].Scan(Range{Stream: "x", To: End}, task) {
		if !errors.Is(err, errSlow) || !served.Load() {
			t.Errorf("a read gave %v; another reader had a turn meanwhile: %v", err, served.Load())
		}
	}
}

func TestAnEmptyDiskIsCaughtUpOnlyOnceItHasEverything(t *testing.T) {
	c := newCluster(t, Stream{"x", 30, 1 << 30})
	c.write("b", 50*time.Hour, time.Hour, 30_000)
	c.write("c", 50*time.Hour, time.Hour, 30_000)
	c.run(func(_ context.Context, address string, request *Request) (*Response, error) {
		return c.stores[address].Answer(request, nil)
	})
	c.await("it has caught up", c.stores["a"].CaughtUp)
	if has := c.count("a", 0, End); has != 100 {
		t.Errorf("it has %d of 100 records", has)
	}
}

func TestAStoreWhosePeersKeepNoHistoryServesItsOwn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, Stream{"x", 30, 1 << 30})
	c.run(func(context.Context, string, *Request) (*Response, error) { return nil, errors.New("404 Not Found") })
	c.await("it has caught up", c.stores["a"].CaughtUp)
}

func TestAStoreThatCannotWriteServesOnlyIfNoPeerCan(t *testing.T) {
	t.Parallel()
	c := newCluster(t, Stream{"x", 30, 1 << 30})
	for _, name := range names {
		c.stores[name].config.KeepFree = 1 << 62
		c.stores[name].Put(Record{Key: Key{Stream: "x", At: epoch}})
		_ = c.stores[name].Commit()
		c.stores["a"].standBack(t.Context(), c.call, others("a"))
		if serves := c.stores["a"].CaughtUp(); serves != (name == "c") {
			t.Errorf("with the disks up to %s full, that it serves is %v", name, serves)
		}
	}
	c.stores["a"].config.KeepFree = 0
	c.check(c.stores["a"].Commit())
	if c.stores["a"].CaughtUp() {
		t.Error("once it has room, it does not first ask what it has missed")
	}
}

package archive

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"
)

func TestAnEmptyStoreWaitsForThePeerThatIsStillReadingTheOnlyCopy(t *testing.T) {
	t.Parallel()
	c := newCluster(t, Stream{"x", 30, 1 << 30})
	c.write("c", 50*time.Hour, time.Hour, 100)
	c.stores["c"].Close()
	var asked atomic.Int32
	c.run(func(_ context.Context, address string, request *Request) (*Response, error) {
		if address == "c" && len(request.Open) > 0 {
			asked.Add(1)
		}
		return c.stores[address].Answer(request, nil)
	})
	c.await("it has asked again", func() bool { return asked.Load() > 3 || c.stores["a"].CaughtUp() })
	c.check(c.stores["c"].Commit())
	c.await("it has caught up", c.stores["a"].CaughtUp)
	if has := c.count("a", 0, End); has != 50 {
		t.Errorf("it serves %d of 50 records", has)
	}
}

func TestAStoreThatWasCutOffVouchesForNothingUntilItHasWhatItMissed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, Stream{"x", 30, 1 << 30})
	var cut atomic.Bool
	c.run(func(_ context.Context, address string, request *Request) (*Response, error) {
		if cut.Load() {
			return nil, errors.New("it is cut off")
		}
		return c.stores[address].Answer(request, nil)
	})
	vouches := func() bool { return c.stores["a"].InTouch() && c.stores["a"].CaughtUp() }
	c.await("it vouches", vouches)
	cut.Store(true)
	c.await("it is out of touch", func() bool { return !c.stores["a"].InTouch() })
	c.write("b", 50*time.Hour, time.Hour, 100)
	cut.Store(false)
	c.await("it vouches again", vouches)
	if has := c.count("a", 0, End); has != 50 {
		t.Errorf("it serves %d of 50 records", has)
	}
}

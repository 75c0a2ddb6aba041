package archive

import (
	"context"
	"testing"
)

// The round of repairs would come to b only after twice repairEvery.
func TestAStoreThatCannotWriteIsHandedOverAtOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(t, Stream{"x", 30, 1 << 30})
	c.stores["b"].config.KeepFree = 1 << 62
	c.stores["b"].Put(Record{Key: Key{Stream: "x", At: epoch}})
	_ = c.stores["b"].Commit()
	call := func(_ context.Context, address string, request *Request) (*Response, error) {
		return c.stores[address].Answer(request, nil)
	}
	c.run(call)
	c.await("a has caught up", c.stores["a"].CaughtUp)
	if !HandedOver(t.Context(), call, "b", []string{"a"}, repairEvery) {
		t.Error("nobody has compared with it")
	}
}

package harness

import (
	"context"
	"sync/atomic"
	"time"

	"splay/internal/base/histogram"
	"splay/internal/base/wait"
	"splay/internal/daemon/child"
)

// requestTimes counts a server's own time for its requests, more finely than its metrics do.
type requestTimes [histogram.Buckets]atomic.Int64

func (t *requestTimes) count(took time.Duration) { t[histogram.Bucket(took)].Add(1) }

// report moves the counts to the plant once a second, so that a server which is killed takes few with it.
func (t *requestTimes) report(ctx context.Context, link *child.Link) {
	for wait.For(ctx, time.Second) {
		var counts histogram.Counts
		for i := range counts {
			counts[i] = t[i].Swap(0)
		}
		link.Send(&News{RequestTimes: &counts})
	}
}

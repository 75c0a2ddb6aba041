package allocator

import (
	"testing"
	"time"

	"splay/test/openbug"
)

func TestAnOutageCapWaitsForRoomForFailedAccelerators(t *testing.T) {
	w, m := withFailedNode(t, plain())
	w.until(3*time.Second, "the fault is noted", func() bool { return w.book.Feeders[m.feeder].Failed >= m.most })
	w.must(w.book.SetOutageCap(w.book.Floors() + m.most/2))
	w.run(5 * time.Second)
	openbug.Expect(t, "an outage cap leaves out failed accelerators", w.book.OutageDraw() <= w.book.OutageCap,
		"an outage cap of %v is in force, and an outage would leave the site drawing %v", w.book.OutageCap, w.book.Floors()+m.most)
}

package allocator

import (
	"testing"
	"time"
)

func TestAnOutageCapWaitsForRoomForFailedAccelerators(t *testing.T) {
	w, m := withFailedNode(t, plain())
	w.until(3*time.Second, "the fault is noted", func() bool { return w.book.Feeders[m.feeder].Failed >= m.most })
	w.must(w.book.SetOutageCap(w.book.Floors() + m.most/2))
	w.run(5 * time.Second)
	if w.book.OutageDraw() <= w.book.OutageCap {
		w.fail("an outage cap of %v is in force, and an outage would leave the site drawing %v", w.book.OutageCap, w.book.Floors()+m.most)
	}

	w.must(w.book.SetOutageCap(w.book.Floors() + 2*m.most))
	w.until(5*time.Second, "one with room for them is in force", func() bool { return w.book.OutageDraw() <= w.book.OutageCap })
	w.run(5 * time.Second)
	w.stopControllers()
	w.run(2 * time.Second)
	if others := w.entitled() - m.entitled(); others > m.most || others < m.most/2 {
		w.fail("the other nodes may draw %v, and the outage cap leaves them %v", others, m.most)
	}
}

package state

import (
	"fmt"
	"testing"

	"splay/internal/base/site"
	"splay/internal/power/lease"
)

// A node cannot ask for a lease before its floor is reserved, so it confirms no recount.
func TestNodesThatWaitForTheirFloorsAreInNoBasis(t *testing.T) {
	s := New(0.5)
	apply := func(c Command) {
		t.Helper()
		if result, _ := s.Apply(&c); result.Refusal != nil {
			t.Fatal(result.Refusal)
		}
	}
	enrol := func(i int) {
		apply(Command{Enrol: &NodeSpec{Name: fmt.Sprint("n", i), Hardware: site.Hardware{Accelerators: 1, Peak: 1100, Floor: 100}}})
	}
	recount := func(share, confirmed site.Watts) {
		epoch := s.Book().Feeders[0].Epoch + 1
		apply(Command{Recounts: []lease.Change{
			{Step: lease.Open, Epoch: epoch, Share: share, Allots: true, Part: lease.Whole},
			{Step: lease.Close, Epoch: epoch}, {Step: lease.Done, Epoch: epoch, Confirmed: confirmed},
		}})
	}
	apply(Command{SetCap: &SetCap{Watts: 1100}})
	enrol(1)
	recount(1000, 1000)
	for i := 2; i <= 6; i++ {
		enrol(i)
	}
	recount(500, 1000)
	page := s.Book().Feeders[0]
	if !s.Covered(s.Node(6)) || page.Basis != 1000 || s.Node(6).Weighed != page.Epoch {
		t.Fatalf("with the one running node confirmed, the book is %+v and the last node %+v", s.Book(), s.Node(6))
	}
	recount(500, 6000)
	if page := s.Book().Feeders[0]; page.Basis != 6000 || !page.Raises || s.Node(6).Weighed >= page.Epoch {
		t.Errorf("once their floors are reserved, the feeder is %+v", page)
	}
}

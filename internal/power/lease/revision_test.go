package lease

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/curtail"
)

// Controllers skip versions, pages change and change back, and pongs come late, twice or never.
func TestAPongBringsOnlyBooksThatWereCommitted(t *testing.T) {
	var revisions, wholes int
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		log := []*Book{{}, {Version: 1, Voters: []site.ControllerID{1, 2}, Feeders: make([]Feeder, 3)}}
		controllers := []*Voucher{NewVoucher(Incarnation{1, 1}), NewVoucher(Incarnation{2, 1})}
		allocator := NewVoteless(Incarnation{9, 1})
		var flying []Pong
		for now := mono.Time(1); now < 1000; now++ {
			next, controller := log[len(log)-1].Clone(), controllers[random.IntN(2)]
			next.Version++
			switch step := random.IntN(40); {
			case step < 1:
				next.Feeders, log = append(next.Feeders, Feeder{}), append(log, next)
			case step < 4:
				next.Cuts, log = [][]curtail.Cut{nil, {{Top: 1}}, {{Top: 2}}}[random.IntN(3)], append(log, next)
			case step < 14:
				next.Feeders[random.IntN(3)].Share, log = site.Watts(random.IntN(2)), append(log, next)
			case step < 26:
				controller.Adopt(log[len(log)-1].Clone())
			case step < 31:
				pong, _ := controller.Answer(allocator.Ping(now))
				flying = append(flying, pong)
			case len(flying) > 0:
				i, had := random.IntN(len(flying)), allocator.Book().Version
				pong := flying[i]
				allocator.Receive(now, 1, &pong)
				flying = slices.Delete(flying, i, i+min(random.IntN(8), 1))
				if want := log[max(had, pong.Version)]; !reflect.DeepEqual(allocator.Book(), want) {
					t.Fatalf("seed %d: the allocator has\n%+v, and not\n%+v", seed, allocator.Book(), want)
				}
				if pong.Revision != nil {
					revisions++
				} else if pong.Book != nil {
					wholes++
				}
			}
		}
	}
	if revisions < 1000 || wholes < 100 {
		t.Errorf("only %d pongs had a revision, and %d a whole Book", revisions, wholes)
	}
}

func TestAPongCarriesOnlyWhatChanged(t *testing.T) {
	book := &Book{Version: 1, Feeders: make([]Feeder, MaxFeeders), Cuts: make([]curtail.Cut, curtail.MaxCuts)}
	controller := NewVoucher(Incarnation{1, 1})
	controller.Adopt(book.Clone())
	book.Protect(7, 100)
	controller.Adopt(book)
	pong, _ := controller.Answer(Ping{Version: 1})
	if r := pong.Revision; pong.Book != nil || len(r.Pages) != 1 || len(r.Head.Feeders)+len(r.Head.Cuts) > 0 {
		t.Errorf("the pong has more than one page: %+v", r)
	}
}

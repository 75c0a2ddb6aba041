package lease

import (
	"errors"
	"math"
	"reflect"
	"testing"
	"time"

	"pgregory.net/rapid"

	"splay/internal/base/site"
)

func TestTheBookKeepsItsInvariantAndARefusalChangesNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var book Book
		type node struct {
			feeder site.FeederID
			floor  site.Watts
			ticket uint64
		}
		var nodes []node
		_ = book.SetCap(1000, site.Surge{})
		for range 200 {
			before := book.Clone()
			id := site.FeederID(rapid.IntRange(0, 2).Draw(t, "feeder"))
			watts := site.Watts(rapid.IntRange(0, 12).Draw(t, "watts") * 100)
			var err error
			switch step := Step(rapid.IntRange(1, 7).Draw(t, "step")); step {
			case Open, Close, Done:
				page, _ := book.page(id)
				change := Change{Step: step, Feeder: id, Epoch: page.Epoch, Share: watts}
				if step == Open {
					change.Epoch++
				}
				err = book.Apply(change)
			case 4:
				err = book.SetCap(watts, site.Surge{})
			case 5:
				err = book.SetFeederCap(id, watts, site.Surge{})
			case 6:
				n := node{feeder: id, floor: watts / 4}
				if n.ticket, err = book.Enrol(id, n.floor); err == nil {
					nodes = append(nodes, n)
				}
			default:
				if len(nodes) > 0 {
					book.Release(nodes[0].feeder, nodes[0].floor, nodes[0].ticket)
					nodes = nodes[1:]
				}
			}

			if changed := !reflect.DeepEqual(before, &book); err != nil && changed || changed && book.Version <= before.Version {
				t.Fatalf("%+v became %+v, with error %v", before, book, err)
			}
			covered := book.Charges()
			for _, n := range nodes {
				if n.ticket <= book.Covered {
					covered += n.floor
				}
			}
			if err := book.Check(); err != nil || covered > book.InForce || book.Floors() > book.Cap {
				t.Fatalf("%+v: %v", book, err)
			}
		}
	})
}

func TestAFeederPastTheLimitIsRefused(t *testing.T) {
	var book Book
	if _, err := book.Enrol(MaxFeeders, 0); !errors.Is(err, ErrFeeder) {
		t.Error(err)
	}
}

func TestAllIsDividedWithinTheLimitsAndEqualsGetTheSame(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		claims := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) claim {
			return claim{
				want:   rapid.SampledFrom([]float64{-1, 0, 1e3, 7e6}).Draw(t, "want"),
				favour: rapid.SampledFrom([]float64{0, 0, -0.3, 0.1, 2}).Draw(t, "favour"),
				floors: rapid.SampledFrom([]float64{0, 600, 3e6}).Draw(t, "floors"),
				limit:  rapid.SampledFrom([]site.Watts{0, 999, 5e6, math.MaxInt64}).Draw(t, "limit"),
			}
		}), 1, 12).Draw(t, "claims")
		total := site.Watts(rapid.Int64Range(0, 1e12).Draw(t, "total"))

		shares, left, room := divide(total, claims), total, false
		for i, c := range claims {
			if shares[i] < 0 || shares[i] > c.limit {
				t.Fatalf("%v for %+v", shares[i], c)
			}
			left, room = left-shares[i], room || c.floors > 0 && shares[i] < c.limit
			for j := range i {
				if claims[j] == c && max(shares[i]-shares[j], shares[j]-shares[i]) > 1 {
					t.Fatalf("%d and %d for equal claims", shares[i], shares[j])
				}
			}
		}
		if left < 0 || left > 0 && room {
			t.Fatalf("%d W are left after %d", left, shares)
		}
	})
}

// The rating in a backup is as doubtful as its cap, and lets a node with no grant draw over its floor.
func TestARestoredBookGivesNoRatingUntilItIsConfirmed(t *testing.T) {
	var book Book
	surge := site.Surge{Ratio: 1.25, Duration: 10 * time.Second}
	_ = book.SetCap(1000, surge)
	_, _ = book.Enrol(0, 100)
	recount := func() site.Surge {
		epoch := book.Feeders[0].Epoch + 1
		for step := Open; step <= Done; step++ {
			if err := book.Apply(Change{Step: step, Epoch: epoch}); err != nil {
				t.Fatal(err)
			}
		}
		return book.Feeders[0].Rating.Surge
	}
	recount()
	book.SkipAhead()
	if book.Feeders[0].Rating.Surge.Rated() || recount().Rated() {
		t.Error("nodes may use the backup's rating")
	}
	if book.Confirm(); recount() != surge {
		t.Error("the rating did not come back with the cap")
	}
}

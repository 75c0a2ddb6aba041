package lease

import (
	"testing"

	"pgregory.net/rapid"

	"splay/internal/base/site"
)

// Nodes gain and lose protected jobs, and miss recounts, while any Part and Boost are proposed.
func TestAllocationsWithProtectedJobsFitTheCharge(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const nodes, weight = 4, 10_000
		book := Book{Cap: NoCap, InForce: NoCap, Feeders: make([]Feeder, 1)}
		page := &book.Feeders[0]
		var protected, allocations [nodes]site.Watts
		for range 8 {
			for i := range protected {
				next := rapid.SampledFrom([]site.Watts{protected[i], 0, weight / 2, weight}).Draw(t, "protected")
				book.Protect(0, next-protected[i])
				protected[i] = next
			}
			parts := rapid.SampledFrom([]Part{0, Whole / 4, Whole / 2, Whole})
			epoch, share := page.Epoch+1, parts.Draw(t, "share").Of(nodes*weight)
			heard := rapid.IntRange(0, 1<<nodes-1).Draw(t, "heard")
			for _, change := range []Change{
				{Step: Open, Epoch: epoch, Share: share, Allots: true, Basis: nodes * weight, Part: parts.Draw(t, "part"), Boost: parts.Draw(t, "boost")},
				{Step: Close, Epoch: epoch}, {Step: Done, Epoch: epoch, Confirmed: site.Watts(site.Slots(heard).Count()) * weight},
			} {
				if err := book.Apply(change); err != nil {
					t.Fatal(err)
				}
			}
			var sum site.Watts
			for i := range allocations {
				if offered := page.Allocation(weight, protected[i]); heard&(1<<i) != 0 && (offered < allocations[i] || page.Raises) {
					allocations[i] = offered
				}
				sum += allocations[i]
			}
			if sum > page.Allocated() {
				t.Fatalf("the allocations are %v, and the page is %+v", allocations, *page)
			}
		}
	})
}

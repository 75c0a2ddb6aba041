package allocator

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/lease"
)

// poolingWorld returns a settled world of ten feeders, each with one node and a share of 500 W. Every other node always wants
// its most, and the rest want nothing, so that every watt which can be imported is.
func poolingWorld(t *testing.T, seed uint64) *world {
	w := newWorld(t, setup{
		seed: seed, controllers: 3 + 2*int(seed%2), feeders: 10, nodes: 10, cap: 6000, pooling: true,
		delay: ms, actuation: 50 * ms, drifted: 0.002,
	})
	for i, m := range w.fleet[1:] {
		m.steady, m.resting = true, i%2 == 1
	}
	w.settle()
	w.until(10*time.Second, "the busy nodes have their peaks", func() bool { return w.entitled() == 5*span && w.fleet[1].entitled() == span })
	return w
}

func TestImportsComeBackAfterThePrimaryDiesAndCostNoLease(t *testing.T) {
	w := poolingWorld(t, 2)
	w.hosts[w.book.Feeders[0].Primary.ID].host, w.lapses = nil, 0
	w.run(2 * time.Second)
	w.until(20*time.Second, "the busy nodes have their peaks again", func() bool { return w.entitled() == 5*span })
	if w.lapses > 0 {
		w.fail("%d leases lapsed", w.lapses)
	}
}

func TestCutsOfPooledFeedersAreInForceSoon(t *testing.T) {
	w := poolingWorld(t, 2)
	w.must(w.book.SetFeederCap(0, 800, site.Surge{}))
	w.until(2*time.Second, "the feeder's cap is in force", func() bool { return w.book.Feeders[0].InForce == 800 })
	w.until(10*time.Second, "it imports up to that", func() bool { return w.fleet[1].entitled() == 700 })
	w.must(w.book.SetCap(3000, site.Surge{}))
	for _, m := range w.fleet[1:] {
		m.most, m.want = 150, min(m.want, 150) // as a leveller would have them
	}
	w.until(2*time.Second, "the site's cap is in force", func() bool { return w.book.InForce == 3000 })
}

// The primary goes on serving the importers, while another mints an exporter's watts again and gives them out.
func TestNoImportOutlastsAnExportersEpoch(t *testing.T) {
	w := poolingWorld(t, 2)
	other := w.hosts[w.book.Feeders[0].Primary.ID%3+1].host.self
	for id := site.FeederID(1); id < 10; id += 2 {
		page := w.book.Feeders[id]
		w.commit(lease.Change{Step: lease.Open, Feeder: id, Epoch: page.Epoch + 1, Primary: other, Share: page.Share, Part: page.Part})
		w.fleet[id+1].resting, w.fleet[id+1].want = false, span
	}
	w.run(3 * time.Second)
}

// More nodes want to import than can, so one takes whatever is freed.
func TestARestartedAgentsGuardKeepsItsImport(t *testing.T) {
	w := poolingWorld(t, 2)
	w.fleet[2].resting, w.fleet[4].resting = false, false
	for range 20 {
		w.run(time.Second + w.upTo(time.Second))
		importer := slices.MaxFunc(w.fleet[1:], func(a, b *member) int { return cmp.Compare(a.ask.Imported, b.ask.Imported) })
		importer.resting, importer.want = true, 0
		importer.start()
		w.after(time.Second/2, func() { importer.resting = false })
	}
}

func TestImportsNeverBreakACap(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := poolingWorld(t, seed)
		for end := w.now + 8*time.Second; w.now < end; w.run(w.upTo(600 * ms)) {
			m := pick(w, w.fleet[1:]...)
			switch w.random.IntN(4) {
			case 0:
				m.resting = !m.resting
			case 1:
				w.commit(lease.Change{Step: lease.Close, Feeder: m.feeder, Epoch: w.book.Feeders[m.feeder].Epoch})
			default:
				w.misfortune()
			}
		}
	})
}

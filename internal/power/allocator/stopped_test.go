package allocator

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/lease"
)

// stop ends the node's agent at its floor. The record has its last word after a delay.
func (m *member) stop(delay time.Duration) {
	m.holder, m.entitlement, m.former, m.order, m.expiry, m.charged = nil, lease.Entitlement{}, lease.Entitlement{}, lease.Fallback{}, 0, 0
	boot := m.boot
	m.lastStop = boot
	m.w.after(delay, func() {
		if boot > m.recordedStop {
			m.stopped, m.recordedStop = true, boot
			m.w.tell(m)
		}
	})
}

// resume starts an agent after stop. It enrols after a delay.
func (m *member) resume(delay time.Duration) {
	m.start()
	boot := m.lastStop
	m.w.after(delay, func() {
		if m.stopped {
			m.weighed = m.w.book.Reweigh(m.feeder)
		}
		m.stopped, m.recordedStop = false, max(m.recordedStop, boot)
		m.w.tell(m)
	})
}

func TestACutDoesNotWaitForStoppedNodes(t *testing.T) {
	w := lendingWorld(t, 1)
	for _, m := range w.fleet[1:21] {
		m.stop(0)
	}
	w.run(3 * time.Second)
	cut := w.book.Floors() + 24*100
	w.must(w.book.SetCap(cut, site.Surge{}))
	w.until(3*time.Second, "the cut is in force", func() bool { return w.book.InForce == cut })
	w.run(5 * time.Second)
	w.expectAllocations(w.fleet[21:], 100)

	for _, m := range w.fleet[1:21] {
		m.resume(100 * ms)
	}
	w.run(5 * time.Second)
	w.stopControllers()
	w.run(2 * time.Second)
	w.expectAllocations(w.fleet[1:], 100)
}

func TestAStoppedNodesPeakIsNotLent(t *testing.T) {
	w := lendingWorld(t, 1)
	w.fleet[1].stop(0)
	w.run(5 * time.Second)
	w.check = func() {
		if held, room := w.held(), w.book.Cap-w.book.Floors()-span; held > room {
			w.fail("the others hold %v, and its peak leaves %v", held, room)
		}
	}
	w.run(10 * time.Second)
}

// The next agent is served before the last word is committed, and is then cut off before it can enrol.
func TestALateLastWordFreesNoAllocationThatTheNextAgentHas(t *testing.T) {
	w := lendingWorld(t, 1)
	for _, m := range w.fleet[1:13] {
		m.stop(3 * time.Second)
		m.start()
	}
	w.run(2900 * ms)
	for _, m := range w.fleet[1:13] {
		w.isolate(m.address(), true)
	}
	cut := w.book.Floors() + 24*100
	w.must(w.book.SetCap(cut, site.Surge{}))
	w.until(5*time.Second, "the cut is in force", func() bool { return w.book.InForce == cut })
	w.run(3 * time.Second)
}

func TestStoppedAgentsNeverBreakTheCap(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, setup{seed: seed, controllers: 3, allocators: int(seed % 2), feeders: 1, nodes: 3, cap: 2400, delay: ms, actuation: 50 * ms, drifted: 0.002})
		w.settle()
		for end := w.now + 8*time.Second; w.now < end; w.run(w.upTo(400 * ms)) {
			m := pick(w, w.fleet[1:]...)
			switch kind := w.random.IntN(4); {
			case kind == 0 && m.holder != nil:
				m.stop(pick(w, 0, w.upTo(2*time.Second)))
				w.after(pick(w, 0, w.upTo(2*time.Second)), func() { m.resume(pick(w, 0, w.upTo(3*time.Second))) })
			case kind == 1:
				_ = w.book.SetCap(pick(w, w.cap/3, w.cap), site.Surge{})
			default:
				w.misfortune()
			}
		}
	})
}

// The machine boots and is served before the success of its fence is recorded, and is then cut off.
func TestALateRecordOfAFenceFreesNoAllocationThatTheNodeHas(t *testing.T) {
	w := lendingWorld(t, 1)
	m := w.fleet[1]
	m.fenced = true
	w.tell(m)
	m.holder, m.entitlement, m.order = nil, lease.Entitlement{}, lease.Fallback{}
	w.run(time.Second)
	m.start()
	w.run(3 * time.Second)
	w.isolate(m.address(), true)
	m.fenced, m.off, m.weighed = false, true, w.book.Reweigh(m.feeder)
	w.tell(m)
	w.run(5 * time.Second)
	w.stopControllers()
	w.run(2 * time.Second)
}

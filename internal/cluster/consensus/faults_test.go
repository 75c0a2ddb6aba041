package consensus_test

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/consensus"
	"splay/internal/daemon/store"
)

var (
	seeds     = flag.Uint64("seeds", 150, "how many fault schedules to run")
	firstSeed = flag.Uint64("seed", 1, "the first of them")
	verbose   = flag.Bool("story", false, "print each fault")
)

// storm is one seeded schedule of faults.
type storm struct {
	*cluster

	backups map[*host]store.Memory
	damaged map[*host]bool // has lost writes, and has not stored them again
}

func (s *storm) pick() *host {
	if h := s.leader(); h != nil && s.random.IntN(3) == 0 {
		return h
	}
	return s.hosts[s.random.IntN(len(s.hosts))]
}

func (s *storm) members() (newest consensus.Membership) {
	for _, h := range s.hosts {
		if h.members.Version > newest.Version {
			newest = h.members
		}
	}
	return newest
}

func (s *storm) say(format string, args ...any) {
	if *verbose {
		fmt.Printf("%v: %s\n", s.now.Sub(0), fmt.Sprintf(format, args...))
	}
}

// mayDamage keeps the disks that have lost writes to a minority. A disk is whole
// again once it has stored all that was applied anywhere, in a boot that is current.
func (s *storm) mayDamage(victim *host) bool {
	count := 1
	for _, h := range s.hosts {
		if s.damaged[h] && h.node != nil && h.standing() == consensus.Current {
			stored := h.disk.Load()
			s.damaged[h] = stored.Snapshot == nil || stored.Ballot.Commit < s.newest ||
				stored.Snapshot.Index+uint64(len(stored.Entries)) < h.node.Status().Last
		}
		if s.damaged[h] && h != victim {
			count++
		}
	}
	return 2*count < len(s.members().Voters())
}

func (s *storm) strike() {
	h, other, span := s.pick(), s.pick(), s.upTo(1500*ms)
	kinds := 13
	if s.addressed {
		kinds = 20
	}
	switch kind := s.random.IntN(kinds); kind {
	case 0, 1, 2, 3:
		s.say("crash %d", h.id)
		s.restart(h, kind, span)
	case 4:
		s.say("isolate %d for %v", h.id, span)
		for _, peer := range s.hosts {
			s.separate(h, peer, true)
			s.after(span, func() { s.separate(h, peer, false) })
		}
	case 5:
		s.say("cut %d to %d for %v", h.id, other.id, 2*span)
		link := [2]site.ControllerID{h.machine, other.machine}
		s.cut[link] = true
		s.after(2*span, func() { s.cut[link] = false })
	case 6:
		s.say("pause %d for %v", h.id, span)
		h.paused = s.now.Add(span)
	case 7:
		s.say("stall %d for %v", h.id, span)
		h.stalled = s.now.Add(span)
	case 8:
		s.say("fill %d for %v", h.id, span)
		h.disk.Full = true
		s.after(span, func() { h.disk.Full = false })
	case 9:
		s.backups[h] = h.disk.Clone()
	case 10:
		s.say("add %d", other.id)
		h.later(0, func() { _ = h.node.Move(other.id, other.address()) }) // or move it back
	case 11:
		s.say("remove %d", other.id)
		h.later(0, func() {
			if len(h.members.Voters()) > 3 && !slices.ContainsFunc(s.hosts, func(h *host) bool { return s.damaged[h] }) {
				_ = h.node.Remove(other.id)
			}
		})
	case 12:
		s.say("cut in two")
		for _, a := range s.hosts {
			if a == h || a == other {
				for _, b := range s.hosts {
					s.separate(a, b, b != h && b != other)
					s.after(span, func() { s.separate(a, b, false) })
				}
			}
		}
	case 13, 14, 15:
		s.move(h, other, kind == 13)
	default:
		s.say("stop %d", h.id)
		h.later(0, func() {
			h.node.Retire()
			h.later(span/16, func() {
				s.after(span/8, func() { s.restart(h, kind-16, span) })
			})
		})
	}
}

// restart rolls the disk back meanwhile if kind is 0, and wipes it if kind is 1.
func (s *storm) restart(h *host, kind int, span time.Duration) {
	h.crash()
	if backup, ok := s.backups[h]; kind < 2 && s.mayDamage(h) {
		h.disk, s.damaged[h] = store.Memory{}, true
		if ok && kind == 0 {
			h.disk = backup.Clone()
		}
		s.say("damage %d (%d)", h.id, kind)
	}
	s.after(span>>(4*s.random.IntN(3)), func() {
		if h.node == nil {
			s.say("start %d", h.id)
			h.start()
		}
	})
}

// move starts a second process for a controller, on an empty disk or a copy, and leaves the first running.
func (s *storm) move(via, old *host, copied bool) {
	if !s.mayDamage(nil) {
		return
	}
	twin := s.addTwin(old)
	if s.damaged[twin] = true; copied {
		twin.disk = old.disk.Clone()
	}
	s.say("move %d to %s", old.id, twin.address())
	twin.start()
	for _, delay := range []time.Duration{0, 100 * ms, 200 * ms} {
		via.later(delay, func() { _ = via.node.Move(twin.id, twin.address()) })
	}
}

func (s *storm) heal() {
	s.say("heal")
	s.loss, s.late = 0, 0
	clear(s.cut)
	for _, h := range s.hosts {
		if h.disk.Full = false; h.node == nil {
			h.start()
		}
	}
	s.run(4 * time.Second)
	whole := func() bool {
		members := s.members()
		return !slices.ContainsFunc(members.Members, func(m consensus.Member) bool {
			h := s.at(m.ID, m.Address)
			return !m.Voter || h.members.Version != members.Version || h.standing() != consensus.Current
		})
	}
	if !s.until(5*time.Second, whole) {
		s.failf("the members did not all come back:%s", s.describe())
	}
	for _, m := range s.members().Members {
		h := s.at(m.ID, m.Address)
		h.read()
		if !s.commit(h, 3*time.Second) || !s.until(time.Second, func() bool { return len(h.reads) == 0 }) {
			s.failf("controller %d makes no progress:%s", m.ID, s.describe())
		}
	}
}

func (s *storm) describe() string {
	var text strings.Builder
	for _, h := range s.others() {
		fmt.Fprintf(&text, "\n%d %s: %+v", h.id, h.address(), h.node.Status())
	}
	return text.String()
}

func runStorm(seed uint64, encode, moves, keepVotes, reissues bool) (c *cluster, failure any) {
	defer func() {
		if !*verbose {
			failure = recover()
		}
	}()
	c = newClusterOf(seed, 3+2*int(seed%2), moves)
	c.keepVotes = keepVotes
	s := &storm{cluster: c, backups: map[*host]store.Memory{}, damaged: map[*host]bool{}}
	s.addHost().start()
	s.encode = encode
	s.delay, s.jitter, s.sync = s.upTo(25*ms)>>s.random.IntN(8), s.upTo(25*ms)>>s.random.IntN(8), s.upTo(50*ms)>>s.random.IntN(8)
	s.loss, s.repeat, s.late = 0.1*s.random.Float64()*float64(s.random.IntN(2)), 0.05, 0.05*float64(s.random.IntN(2))
	gap := 100 * ms << s.random.IntN(4)
	for end := s.now.Add(10 * time.Second); s.now < end; {
		step := s.upTo(40 * ms)
		s.run(step)
		s.pick().propose()
		s.pick().read()
		// Nodes pass on each membership that they see, which must never harm the true cluster.
		told, version := s.hosts[int(s.now)%len(s.hosts)], s.members().Version
		told.later(0, func() { told.node.Witness(7, version) })
		if reissues {
			told.later(0, func() { told.node.Reissue(version) })
		}
		if s.upTo(gap) < step {
			s.strike()
		}
	}
	s.heal()
	return c, nil
}

func TestFaults(t *testing.T) { storms(t, false, false, false) }

// TestMovesAmongFaults adds moves and orderly stops.
func TestMovesAmongFaults(t *testing.T) { storms(t, true, false, false) }

// These are the same in the latest format, in which a readmitted voter keeps its vote.
func TestKeptVotesAmongFaults(t *testing.T) { storms(t, false, true, false) }
func TestKeptVotesAmongMoves(t *testing.T)  { storms(t, true, true, false) }

// TestReissuesAmongMoves also issues the membership again, far more often than a controller does.
func TestReissuesAmongMoves(t *testing.T) { storms(t, true, true, true) }

func storms(t *testing.T, moves, keepVotes, reissues bool) {
	var next atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := next.Add(1) - 1; n < *seeds && !t.Failed(); n = next.Add(1) - 1 {
				if _, failure := runStorm(*firstSeed+n, false, moves, keepVotes, reissues); failure != nil {
					t.Errorf("seed %d (replay with -run %s -seeds 1 -seed SEED -story): %v", *firstSeed+n, t.Name(), failure)
				}
			}
		})
	}
	workers.Wait()
}

func TestASeedReplaysByteForByte(t *testing.T) {
	for seed := range uint64(10) {
		first, failure := runStorm(seed, true, false, false, false)
		if failure != nil {
			t.Fatalf("seed %d: %v", seed, failure)
		}
		if second, _ := runStorm(seed, true, false, false, false); first.trace != second.trace {
			t.Errorf("seed %d sent other messages the second time", seed)
		}
	}
}

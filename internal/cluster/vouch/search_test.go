package vouch

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

var seeds = flag.Uint64("seeds", 3000, "how many seeds the search tries")

const (
	term = 5 * time.Second
	step = 50 * time.Millisecond
	// asker is the node of the task.
	asker site.NodeID = 1
)

// clock drifts by up to a two-hundredth either way.
type clock struct {
	offset mono.Time
	rate   float64
}

func (c clock) read(at time.Duration) mono.Time {
	return c.offset.Add(time.Duration(float64(at) * c.rate))
}

// link is down for some seconds at a time. While it is up, a message is seldom later than its leg makes it.
type link struct{ downUntil time.Duration }

// legs are the delays of a question and of its answer.
type legs struct{ out, back time.Duration }

// world is one task whose node has been given up, its panel, and the leaders that follow one another.
type world struct {
	// sinceRenewal is how long ago the leader takes the last renewal to be, as it finds the task over.
	sinceRenewal time.Duration

	random *rand.Rand
	now    time.Duration
	due    map[time.Duration][]func()

	nodeClock, leaderClock clock
	holder                 *Holder
	deadline               mono.Time // the supervisor's

	// panels has the task's first panel, and any that it is being handed over to. asks is the one that it asks now.
	panels []state.Panel
	asks   state.Panel

	witnesses          []*Witness // by id
	toNode, toLead     []link
	nodeLegs, leadLegs legs
	// inTurns has the leader reach one witness at a time, which restarts when its turn is over.
	inTurns bool
	turn    int
	// A link fails in one step of so many, and likewise a witness restarts.
	failEvery, restartEvery int

	hearing *Hearing
	givenUp mono.Time
	// firstOrder is how long after the task's last read the leader begins to dismiss its panel.
	firstOrder time.Duration
}

func newWorld(seed uint64) *world {
	s := &world{random: rand.New(rand.NewPCG(seed, 0)), due: map[time.Duration][]func(){}}
	s.nodeClock, s.leaderClock = s.newClock(), s.newClock()
	size := []int{3, 5}[s.random.IntN(2)]
	for range size {
		s.addWitness()
	}
	s.failEvery, s.restartEvery = 10<<s.random.IntN(6), 40<<s.random.IntN(6)
	s.nodeLegs, s.leadLegs = s.newLegs(), s.newLegs()
	s.inTurns = s.random.IntN(4) == 0
	s.asks = state.Panel{0, 1, 2, 3, 4}[:size]
	s.panels = []state.Panel{s.asks}
	s.holder = NewHolder(term, size, s.nodeClock.read(0))
	s.deadline = s.holder.Deadline()
	s.elect()
	return s
}

func (s *world) addWitness() site.NodeID {
	s.witnesses = append(s.witnesses, NewWitness(mono.Time(s.now), s.random.Uint64()))
	s.toNode = append(s.toNode, link{})
	s.toLead = append(s.toLead, link{})
	return site.NodeID(len(s.witnesses) - 1)
}

// handOver replaces some of the witnesses. The task hears of that at any time or never, and may forget it again.
func (s *world) handOver() {
	next := slices.Clone(s.asks)
	for i := range 1 + s.random.IntN(len(next)) {
		next[i] = s.addWitness()
	}
	s.panels = append(s.panels, next)
	for range s.random.IntN(4) {
		at, panel := step*time.Duration(s.random.IntN(600)), s.panels[s.random.IntN(2)]
		s.due[at] = append(s.due[at], func() {
			s.asks = panel
			s.holder = NewHolder(term, len(panel), 0)
		})
	}
}

// fallSilent has the task stop calling each witness at some time before the dismissal, and perhaps begin again.
func (s *world) fallSilent() {
	s.firstOrder = step * time.Duration(s.random.IntN(600))
	for i := range s.toNode {
		at := max(s.firstOrder-step*time.Duration(s.random.IntN(200)), 0)
		span := step * time.Duration(s.random.IntN(200))
		s.due[at] = append(s.due[at], func() { s.toNode[i].downUntil = at + span })
	}
}

func (s *world) newClock() clock {
	return clock{mono.Time(time.Hour) + mono.Time(s.random.Int64N(1e15)), 0.995 + 0.01*s.random.Float64()}
}

func (s *world) newLegs() legs {
	slow := step * time.Duration(s.random.IntN(80))
	return []legs{{}, {}, {out: slow}, {back: slow}}[s.random.IntN(4)]
}

func (s *world) elect() {
	s.hearing = NewHearing(PanelID{}, term)
	s.hearing.Ask([]site.NodeID{asker}, nil)
	s.givenUp = s.leaderClock.read(s.now)
}

func (s *world) send(over *link, leg time.Duration, arrive func()) {
	if s.now < over.downUntil {
		return
	}
	at := s.now + step + leg
	if s.random.IntN(10) == 0 {
		at += step * time.Duration(s.random.IntN(200))
	}
	s.due[at] = append(s.due[at], arrive)
}

func (s *world) runs() bool { return s.nodeClock.read(s.now) < s.deadline }

func (s *world) strike() {
	for i := range s.witnesses {
		// The leader's links fail far more often, or else no task would last.
		if s.random.IntN(s.failEvery) == 0 {
			s.toLead[i].downUntil = s.now + step*time.Duration(s.random.IntN(300))
		}
		if s.random.IntN(20*s.failEvery) == 0 {
			s.toNode[i].downUntil = s.now + step*time.Duration(s.random.IntN(100))
		}
		if s.random.IntN(s.restartEvery) == 0 {
			s.witnesses[i] = NewWitness(mono.Time(s.now), s.random.Uint64())
		}
	}
	if s.inTurns && s.random.IntN(200) == 0 {
		s.witnesses[s.turn] = NewWitness(mono.Time(s.now), s.random.Uint64())
		s.turn = s.random.IntN(len(s.witnesses))
	}
	if s.random.IntN(1000) == 0 {
		s.elect()
	}
	if s.random.IntN(1000) == 0 {
		s.holder = NewHolder(term, len(s.asks), 0)
	}
}

func (s *world) ask() {
	holder, ask := s.holder, Ask{Sent: s.nodeClock.read(s.now)}
	places, _ := holder.Tick(ask.Sent)
	for _, place := range places {
		i := s.asks[place]
		take := func() {
			holder.Vouched(place, ask.Sent)
			if s.runs() {
				s.deadline = max(s.deadline, holder.Deadline())
			}
		}
		s.send(&s.toNode[i], s.nodeLegs.out, func() {
			if s.witnesses[i].Vouches(mono.Time(s.now), asker, ask) {
				s.send(&s.toNode[i], s.nodeLegs.back, take)
			}
		})
	}
}

func (s *world) dismiss() {
	given := s.leaderClock.read(s.now)
	if given < s.hearing.Next() || s.now < s.firstOrder {
		return
	}
	order := s.hearing.Order(given)
	for i := range s.witnesses {
		if s.inTurns && i != s.turn {
			continue
		}
		s.send(&s.toLead[i], s.leadLegs.out, func() {
			answer := s.witnesses[i].Obey(mono.Time(s.now), order)
			s.send(&s.toLead[i], s.leadLegs.back, func() { s.hearing.Answered(s.leaderClock.read(s.now), site.NodeID(i), given, answer) })
		})
	}
}

// run goes on until the leader takes the task to be over, and reports whether it did.
func (s *world) run() (ended bool) {
	for ; s.now < 2*time.Minute; s.now += step {
		s.strike()
		for _, arrive := range s.due[s.now] {
			arrive()
		}
		delete(s.due, s.now)
		s.ask()
		s.dismiss()
		if renewed, over := s.hearing.Over(s.panels, asker, s.givenUp); over {
			s.sinceRenewal = s.leaderClock.read(s.now).Sub(renewed)
			return true
		}
	}
	return false
}

func TestNoTaskRunsOnceTheLeaderTakesItToBeOver(t *testing.T) { search(t, func(*world) {}) }

func TestNoTaskThatIsBeingHandedOverRunsOnceItIsTakenToBeOver(t *testing.T) {
	search(t, (*world).handOver)
}

func TestNoTaskRunsOnceItsSilenceAndARefusalHaveMadeUpATerm(t *testing.T) {
	search(t, (*world).fallSilent)
}

func TestATermInWhichANodeCalledNobodyNeedsNoMoreRefusing(t *testing.T) {
	began := mono.Time(time.Hour)
	now, h := began.Add(Wait(term)), NewHearing(PanelID{}, term)
	h.Ask([]site.NodeID{7, 8}, nil)
	for id := range site.NodeID(2) {
		w := NewWitness(began, 1)
		w.Vouches(began.Add(step), 8, Ask{})
		h.Answered(now, id, now, w.Obey(now, h.Order(now)))
	}
	panels := []state.Panel{{0, 1, 2}}
	over := func(node site.NodeID, since mono.Time) bool {
		_, over := h.Over(panels, node, since)
		return over
	}
	if !over(7, began) {
		t.Error("the task of a node that has called nobody is not over")
	}
	if over(8, began) || over(7, began.Add(step)) {
		t.Error("a task is over within a term of its last call or read")
	}
}

func search(t *testing.T, prepare func(*world)) {
	t.Helper()
	ended, outlived := 0, 0
	for seed := range *seeds {
		s := newWorld(seed)
		prepare(s)
		if !s.run() {
			continue
		}
		ended++
		if left := s.deadline.Sub(s.nodeClock.read(s.now - killTime)); left > 0 {
			t.Fatalf("seed %d: at %v the task's processes may have %v left", seed, s.now, left)
		}
		const span = 2 * term
		cleared := s.now + Clearance(term, span) - s.sinceRenewal
		if short := s.deadline.Sub(s.nodeClock.read(cleared - span)); short > 0 {
			t.Fatalf("seed %d: a freeze of %v would outlast the clearance", seed, span-short)
		}
		if s.deadline > s.nodeClock.read(3*term) {
			outlived++
		}
	}
	t.Logf("%d tasks were ended, and %d of them had lasted for three terms", ended, outlived)
	if *seeds >= 1000 && outlived == 0 {
		t.Error("no task's witnesses kept it running for long")
	}
}

// holdFor drives a Holder whose questions the given witnesses and the controllers answer at once, and counts the questions.
func holdFor(t *testing.T, span time.Duration, witnesses int, answering []int, controllers bool) (asks, reads int) {
	t.Helper()
	began := mono.Time(time.Hour)
	h := NewHolder(term, witnesses, began)
	for now := h.Next(); now < began.Add(span); now = h.Next() {
		if left := h.Deadline().Sub(now); left < term/2 {
			t.Fatalf("after %v the task has only %v left", now.Sub(began), left)
		}
		places, read := h.Tick(now)
		asks += len(places)
		for _, place := range places {
			if slices.Contains(answering, place) {
				h.Vouched(place, now)
			}
		}
		if read {
			reads++
		}
		if read && controllers {
			h.Wanted(now)
		}
	}
	return asks, reads
}

func TestATaskWhoseWitnessesAnswerAsksOnlyAQuorumAndNoController(t *testing.T) {
	for _, answering := range [][]int{{0, 1, 2, 3, 4}, {2, 3, 4}} {
		asks, reads := holdFor(t, 100*term, 5, answering, false)
		if most := 100*roundsPerTerm*3 + 5; asks > most || reads > 0 {
			t.Errorf("with %v answering, it asked witnesses %d times, of at most %d, and the controllers %d times", answering, asks, most, reads)
		}
	}
}

func TestATaskThatLacksWitnessesRunsOnTheControllersWord(t *testing.T) {
	for _, witnesses := range []int{0, 5} {
		if _, reads := holdFor(t, 100*term, witnesses, []int{0, 1}, true); reads > 100*ReadsPerTerm {
			t.Errorf("with %d witnesses it made %d reads", witnesses, reads)
		}
	}
}

func TestADismissalIsOfOnePanelAndLapses(t *testing.T) {
	w, now := NewWitness(0, 1), mono.Time(time.Hour)
	order := Order{Panel: PanelID{Job: 1, Attempt: 1}, Refuse: time.Minute}
	first := w.Obey(now, order).Refusal
	if w.Vouches(now, 1, Ask{Panel: order.Panel}) || !w.Vouches(now, 1, Ask{Panel: PanelID{Job: 1, Attempt: 2}}) {
		t.Error("it vouches for the dismissed panel, or not for the next attempt's")
	}
	now = now.Add(time.Minute)
	if !w.Vouches(now, 1, Ask{Panel: order.Panel}) || w.Obey(now, order).Refusal == first {
		t.Error("a refusal has outlasted its order")
	}
}

// The witnesses may have restarted as soon as they had answered.
func TestAnAnswerThatComesLateShowsNoLongerRefusal(t *testing.T) {
	h, began := NewHearing(PanelID{}, term), mono.Time(time.Hour)
	for witness := range site.NodeID(3) {
		answer := Answer{Refusal: 7, Unheard: map[site.NodeID]time.Duration{asker: 0}}
		h.Answered(began, witness, began, answer)
		h.Answered(began.Add(time.Minute), witness, began.Add(time.Second), answer)
	}
	if _, over := h.Over([]state.Panel{{0, 1, 2}}, asker, began); over {
		t.Error("refusals that are known to have lasted a second have ended the task")
	}
}

func TestAWitnessMissesOnlyANodeThatHasHadTimeToCallIt(t *testing.T) {
	started := mono.Time(time.Hour)
	w, order := NewWitness(started, 1), Order{Suspects: []site.NodeID{7, 8}, Lately: term / 2}
	w.Vouches(started.Add(time.Second), 7, Ask{})
	for after, want := range map[time.Duration][]site.NodeID{time.Second: nil, term / 2: {8}, term: {7, 8}} {
		if missed := w.Obey(started.Add(after), order).Missed; !slices.Equal(missed, want) {
			t.Errorf("after %v it misses %v", after, missed)
		}
	}
}

// Under a long term a task reads its contacts more often than it asks its witnesses, and each read renews it.
func TestReadsDoNotKeepATaskFromItsWitnesses(t *testing.T) {
	const long = time.Hour
	began := mono.Time(time.Hour)
	h := NewHolder(long, 5, began)
	called := []mono.Time{0, began, began, began, began} // the first witness is dead
	for now := began; now.Sub(began) < 10*long; now = now.Add(Refresh) {
		h.Wanted(now)
		places, _ := h.Tick(now)
		for _, place := range places {
			if place != 0 {
				called[place] = now
				h.Vouched(place, now)
			}
		}
		missing := slices.DeleteFunc(slices.Clone(called), func(at mono.Time) bool { return now.Sub(at) < long/2 })
		if len(missing) >= Quorum(5) {
			t.Fatalf("after %v, %d of its witnesses have not heard from it for two rounds", now.Sub(began), len(missing))
		}
	}
}

func TestAWitnessVouchesForThePeersOfANodeThatIsGivenUp(t *testing.T) {
	const silent, sound = 7, 8
	began := mono.Time(time.Hour)
	h, panels := NewHearing(PanelID{}, term), []state.Panel{{0, 1, 2}}
	witnesses := []*Witness{NewWitness(began, 1), NewWitness(began, 1)}
	// hear has the sound node call, and then an order given. It returns how many witnesses vouched.
	hear := func(now mono.Time) (vouched int) {
		for id, w := range witnesses {
			if w.Vouches(now, sound, Ask{}) {
				vouched++
			}
			h.Answered(now, site.NodeID(id), now, w.Obey(now, h.Order(now)))
		}
		return vouched
	}
	h.Ask([]site.NodeID{silent}, nil)
	hear(began)
	later := began.Add(2 * Wait(term))
	if hear(later) != len(witnesses) || witnesses[0].Vouches(later, silent, Ask{}) {
		t.Fatal("they refuse the sound node, or vouch for the silent one")
	}
	// The refusal so far says nothing of a node that is given up later.
	h.Ask([]site.NodeID{silent, sound}, nil)
	for range 2 {
		if renewed, over := h.Over(panels, sound, began); over {
			t.Fatalf("a task that was vouched for at %v is over since %v", later, renewed)
		}
		hear(later)
	}
	if hear(later.Add(Wait(term))) != 0 {
		t.Error("they still vouch for the second node")
	}
	if renewed, over := h.Over(panels, sound, began); !over || renewed != later {
		t.Errorf("its task is over: %t, since %v", over, renewed)
	}
}

package telemetry

import (
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

const (
	// An allocator that has fallen this far behind a feeder's latest word has
	// handed its nodes on, and would be counted twice.
	superseded = 250 * time.Millisecond
	// An allocator goes on planning for a node this long after the node has left it.
	handover = 500 * time.Millisecond
)

// Feeder is the latest word of one feeder.
type Feeder struct {
	At            site.Time // 0 if none has come
	Nodes         int       // that are being served
	Draw, Granted site.Watts
	// Unread is the part of Draw that no sensor gave.
	Unread wire.Unread
	// Level is the limit of a computing accelerator, as a part of its peak.
	Level float64
	// Lag is that of the loop between the nodes and their allocator.
	Lag time.Duration
	// Line is the most that the feeder is meant to draw, and Expected is what
	// its jobs were predicted to.
	Line, Expected site.Watts
	// Returning, Ballast and Relief are as in level.Summary.
	Returning, Ballast, Relief site.Watts
	want                       site.Watts
	load                       load
	causes                     causes
	// Unused is the part of Draw and Line that the nodes' own meters show them not to draw.
	Unused  site.Watts
	forgone level.Forgone
	// Unmetered is as in level.Summary.
	Unmetered int
	baseMoved site.Watts // as in feeder
}

// feeder is what has been heard of one feeder.
type feeder struct {
	words  []word    // the latest from each of its allocators
	moved  site.Time // when one of them last gained or lost nodes, or planned for nodes that had all gone
	lowest lowest
	causes causes
	// baseMoved is how far the nodes' own meters have shown their bases to move since the feeder was first heard.
	baseMoved site.Watts
}

type word struct {
	from          site.ControllerID
	at            site.Time
	nodes         int
	draw, granted site.Watts
	plan          level.Summary
	correction    site.Watts
	unread        wire.Unread
	drawAge       time.Duration
}

// record takes an allocator's telemetry in any order, and returns the joules of ballast
// and the turnover of jobs since its last.
func (f *feeder) record(t *wire.Telemetry) (joules float64, turnover site.Watts) {
	if slices.ContainsFunc(f.words, func(w word) bool { return w.at.Sub(t.At) > superseded || w.from == t.From && w.at > t.At }) {
		return 0, 0
	}
	var last word
	if i := slices.IndexFunc(f.words, func(w word) bool { return w.from == t.From }); i >= 0 {
		last = f.words[i]
		// Lost telemetry is bridged for a moment. Nothing is known of a longer silence.
		joules = float64(last.plan.Ballast+t.Level.Ballast) / 2 * min(t.At.Sub(last.at), longestBridge).Seconds()
		// An allocator with no nodes says nothing of its count, and one that was long silent may have begun it again.
		if last.plan.Line > 0 && t.Level.Line > 0 && t.At.Sub(last.at) < longestBridge {
			turnover = site.Watts(t.Level.Turnover - last.plan.Turnover)
			f.baseMoved += t.Level.BaseMoved - last.plan.BaseMoved
		}
	}
	if !alike(t.Nodes, last.nodes) || t.Nodes == 0 && t.Level.Running > 0 {
		f.moved = t.At
	}
	f.words = slices.DeleteFunc(f.words, func(w word) bool { return w.from == t.From || t.At.Sub(w.at) > superseded })
	f.words = append(f.words, word{t.From, t.At, t.Nodes, t.Draw, t.Granted, t.Level, t.Correction, t.Unread, t.DrawAge})
	main := f.main()
	if f.lowest.add(t.At, main.plan.Level); main.from == t.From {
		f.causes.add(t.At, &t.Level)
	}
	return joules, turnover
}

// moving reports whether nodes have just gone from one allocator to another.
func (f *feeder) moving() bool {
	return f.words[len(f.words)-1].at.Sub(f.moved).Abs() < handover
}

// main returns the word of the allocator that plans for the most accelerators, and then of the one that serves the most nodes.
func (f *feeder) main() *word {
	main := &f.words[0]
	for i := range f.words {
		if w := &f.words[i]; w.plan.Running > main.plan.Running || w.plan.Running == main.plan.Running && w.nodes > main.nodes {
			main = w
		}
	}
	return main
}

// sum adds up the words. While nodes move between allocators both plan for them, so only one plan counts.
func (f *feeder) sum() Feeder {
	if len(f.words) == 0 {
		return Feeder{}
	}
	main := f.main()
	sum := Feeder{At: main.at, Level: main.plan.Level, Lag: main.plan.Lag, causes: f.causes, forgone: main.plan.Forgone, baseMoved: f.baseMoved}
	for i := range f.words {
		w := &f.words[i]
		sum.Nodes += w.nodes
		sum.Draw += w.draw
		sum.Granted += w.granted
		sum.Unread = sum.Unread.Plus(w.unread)
		if w != main && f.moving() {
			continue
		}
		sum.want += w.plan.Want
		sum.Line += w.plan.Line
		sum.Expected += w.plan.Expected
		sum.Returning += w.plan.Returning
		sum.Ballast += w.plan.Ballast
		sum.Unmetered += w.plan.Unmetered
		sum.Unused += w.plan.Unused
		sum.Relief += w.plan.Relief
		sum.load = sum.load.plus(load{w.plan.Running, w.plan.Undrawn, w.plan.Squares, w.plan.Spans, w.plan.StartSquares, w.plan.PlainlySwinging})
	}
	return sum
}

package wire

import (
	"cmp"
	"slices"
	"time"

	"splay/internal/base/site"
)

// StopCause is why a task is stopped, as its job is told. The zero StopCause is one that is not known.
type StopCause uint8

// The causes. Their numbers are stored.
const (
	ForCancel StopCause = iota + 1
	ForPreemption
	ForCurtailment
	ForTimeLimit
	ForHang
	ForRequeue
	ForPeer // another of the job's tasks has failed or been lost
)

// String returns the word by which a job knows the cause.
func (c StopCause) String() string {
	words := [...]string{"unknown", "cancelled", "preempted", "shed", "time_limit", "hung", "requeued", "peer_failed"}
	if int(c) >= len(words) {
		return words[0]
	}
	return words[c]
}

// KeptSignals is how many of an attempt's latest signals its tasks list.
const KeptSignals = 8

// Signals are those that have been sent to an attempt by hand. They are a state and not a message, so that a node
// may be given them any number of times, and still passes each on once.
type Signals struct {
	Count uint32 `cbor:"1,keyasint,omitempty" since:"5" wire:"1"`
	// Latest has a byte for each of the last KeptSignals. The lowest byte is the newest.
	Latest uint64 `cbor:"2,keyasint,omitempty" since:"5" wire:"2"`
}

// With returns the signals with one more.
func (s Signals) With(signal site.Signal) Signals {
	return Signals{s.Count + 1, s.Latest<<8 | uint64(signal)}
}

// After returns the signals that followed the first so many, the oldest first, as far as they are still listed.
func (s Signals) After(count uint32) (signals []site.Signal) {
	for back := min(int64(s.Count)-int64(count), KeptSignals) - 1; back >= 0; back-- {
		if signal := site.Signal(s.Latest >> (8 * back)); signal != noSignal {
			signals = append(signals, signal)
		}
	}
	return signals
}

// OlderSignals stand for those that [Signals] lists no more, for a node that has missed over KeptSignals. For each of
// [site.KnownSignals] it has the Count that the latest such signal brought, or 0. So repeats of one signal merge,
// as they do in the kernel while a process has yet to take it, but no signal is lost.
type OlderSignals [len(site.KnownSignals)]uint32

// With returns the older signals once one more is about to be added to a list.
func (o OlderSignals) With(listed Signals) OlderSignals {
	oldest := site.Signal(listed.Latest >> (8 * (KeptSignals - 1)))
	if i := slices.Index(site.KnownSignals[:], oldest); i >= 0 {
		o[i] = listed.Count - KeptSignals + 1
	}
	return o
}

// After returns those that followed the first so many signals, the oldest first.
func (o OlderSignals) After(count uint32) []site.Signal {
	number := func(signal site.Signal) uint32 { return o[slices.Index(site.KnownSignals[:], signal)] }
	missed := slices.DeleteFunc(slices.Clone(site.KnownSignals[:]), func(signal site.Signal) bool { return number(signal) <= count })
	slices.SortFunc(missed, func(a, b site.Signal) int { return cmp.Compare(number(a), number(b)) })
	return missed
}

// noSignal fills a list that has been skipped ahead. A supervisor of 0.6.0 tries to send it, which the kernel refuses. A 0 would crash one.
const noSignal = 0xff

// SkipSignals passes over the numbers that a lost cluster may have given to a task's signals, since its supervisor sends only those
// above the highest that it has had. The next number follows the time, as no job is signalled once a second for long.
// The listed signals keep their own numbers, so each still arrives once if it has yet to.
func (t *Task) SkipSignals(now site.Time) {
	for range KeptSignals {
		t.OlderSignals = t.OlderSignals.With(t.Signals)
		t.Signals = t.Signals.With(noSignal)
	}
	t.Signals.Count = max(t.Signals.Count, uint32(time.Duration(now)/time.Second))
}

// Lull is a time in which a task has shown no work. The zero Lull says that it works.
type Lull struct {
	// For is how long it has shown none, while its limit cannot have hidden its gang's.
	For time.Duration `wire:"1"`
	// Sure is the last part of For, in which the task's own work would have shown, and there was no faint sign of any.
	Sure time.Duration `wire:"4"`
	// Unclear is the first part of For, up to when the task last drew so much that it may have done lighter work than before.
	Unclear time.Duration `wire:"5"`
	// Unchecked says that the job's first rank has yet to rule out lighter work beneath its ballast, or a frozen sensor.
	Unchecked bool `wire:"7"`
	// Seen says that the node saw the task work before the lull, and still has readings to believe.
	Seen bool `wire:"2"`
	// Hidden comes without For. It says that the task has not been seen to work of late, but that its limit or its ballast
	// may hide that, or that it has ended.
	Hidden bool `wire:"3"`
	// BeforeEnd is how long a task that has ended had shown no work of any kind by then.
	BeforeEnd time.Duration `wire:"6"`
}

// PeekingRanks bounds the draw that one job's peeks move, however wide it is.
const PeekingRanks = 5

// Peeks reports whether a rank is one of the few that burn less ballast on one accelerator, to see whether their job works.
// They are spread evenly over the job, and the first rank is one.
func Peeks(rank, ranks uint32) bool { return rank%max((ranks+PeekingRanks-1)/PeekingRanks, 1) == 0 }

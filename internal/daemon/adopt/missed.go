package adopt

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"math/bits"
	"os"
	"slices"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/durable"
	"splay/internal/base/wait"
	"splay/internal/cluster/state"
)

const (
	// keepMissed bounds the missed work that waits to be told.
	keepMissed = 10_000
	// offerEvery is how often it is offered to controllers that cannot record it until their upgrade has ended.
	offerEvery = time.Minute
	// blindAfter is the pause between two looks for work after which ended notes must say what came and went.
	blindAfter = time.Second
	// upgradeTakes is how long a node may be without an agent as that is upgraded.
	upgradeTakes = 10 * time.Minute
)

// missed is work that has left the node, and is not known to have had a task here.
type missed struct {
	Work
	From, To time.Time
	// Inherited is as in [state.Missed].
	Inherited bool
}

func (m missed) sameRun(other missed) bool {
	return m.Gang == other.Gang && m.run() == other.run()
}

// run is as in [state.Missed]. Parts of a gang that began together differ in their accelerators.
func (m missed) run() int64 {
	return m.From.UnixNano() + int64(bits.TrailingZeros64(uint64(m.Slots)))
}

// miss keeps work until the controllers have recorded it. The caller holds the lock.
func (a *Adopter) miss(m missed) {
	switch {
	case slices.ContainsFunc(a.missed, m.sameRun):
	case len(a.missed) >= keepMissed:
		slog.Error("too many jobs have ended before they could be adopted, so this one will not be listed", "gang", m.Gang, "user", m.User, "began", m.From, "ended", m.To)
	default:
		a.missed = append(a.missed, m)
	}
}

// blindSpell is the latest time in which no agent looked for work. The first is all the time before this agent.
type blindSpell struct {
	from, to time.Time
	// read says that the notes of the jobs that ended in it have been read.
	read bool
	// left says when each gang that ended in it, or in an earlier one, did so.
	left map[string]time.Time
}

func (b *blindSpell) extend(from, to time.Time) {
	if b.read {
		b.from = from
	}
	b.to, b.read = to, false
}

// awaitsNotes reports whether the notes are about to say when work ended. The caller holds the lock.
func (a *Adopter) awaitsNotes() bool {
	return a.kept && !a.blind.read && a.lastSeen.Sub(a.blind.to) < blindAfter
}

// offer returns the oldest of the missed work, for a call. The caller holds the lock.
func (a *Adopter) offer(now time.Time) (offered []*pb.MissedWork) {
	if a.awaitsNotes() {
		return nil
	}
	for _, m := range a.missed[:min(len(a.missed), state.MaxMissed)] {
		offered = append(offered, &pb.MissedWork{Work: m.message(m.To.Sub(m.From)), Run: m.run(), EndedAgoS: now.Sub(m.To).Seconds(), Inherited: m.Inherited})
	}
	return offered
}

// Keeper carries the missed work from one agent to the next, and finds that which ended between the two.
type Keeper struct {
	Adopter *Adopter
	Notes   Notes
	File    string

	saved []missed
	// first says that there is no file yet. An agent of 18f9e967 or earlier has none, and leaves
	// the notes of the jobs that it has billed, of which the controllers may have no record by now.
	first bool
}

// Run keeps the file until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	k.load()
	_ = wait.Repeat(ctx, lookEvery, "jobs that ended before they were adopted may be forgotten when the agent restarts", k.keep)
}

func (k *Keeper) load() {
	data, err := os.ReadFile(k.File)
	if err == nil {
		err = json.Unmarshal(data, &k.saved)
	}
	k.first = errors.Is(err, fs.ErrNotExist)
	if err != nil && !k.first {
		slog.Warn("the last agent's list of jobs that were never adopted is lost", "error", err)
		k.saved = nil
	}
	k.Adopter.mu.Lock()
	defer k.Adopter.mu.Unlock()
	k.Adopter.kept = true
	for _, m := range k.saved {
		k.Adopter.miss(m)
	}
}

// keep removes the notes of ended jobs, once the file has all that is needed of them.
func (k *Keeper) keep() error {
	listed := time.Now()
	ended, refused, err := k.Notes.list(endedSuffix)
	if err != nil {
		return err
	}
	if k.first {
		ended = slices.DeleteFunc(ended, func(n note) bool { return listed.Sub(n.renamed) > upgradeTakes && os.Remove(n.path) == nil })
	}
	all, looked := k.Adopter.takeEnded(ended, listed)
	if !looked {
		return nil
	}
	if err := k.save(all); err != nil {
		return err
	}
	for _, note := range ended {
		if !k.Adopter.mayDateATask(note) {
			err = errors.Join(err, os.Remove(note.path))
		}
	}
	for path := range refused {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}

// mayDateATask reports whether the next agent may need an ended note. One that its gang has outlived is of no use.
func (a *Adopter) mayDateATask(n note) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	lookedSince := a.lastSeen.Sub(n.renamed) > blindAfter
	return slices.ContainsFunc(a.tasks, func(t task) bool { return a.gangs[t.Job] == n.Gang && (t.ended || !lookedSince) })
}

func (k *Keeper) save(all []missed) error {
	if !k.first && slices.EqualFunc(all, k.saved, missed.sameRun) {
		return nil
	}
	data, err := json.Marshal(all)
	if err != nil {
		return err
	}
	if err := durable.WriteFile(k.File, data, 0o600); err != nil {
		return err
	}
	k.saved, k.first = all, false
	return nil
}

// takeEnded learns from the notes of ended jobs, as they were listed at some time, what happened in a blind spell.
// It returns all that is missed, which the caller must not change, and whether the notes are needed no more.
func (a *Adopter) takeEnded(notes []note, listed time.Time) (_ []missed, looked bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if time.Since(a.lastSeen) > blindAfter || listed.Before(a.blind.to) {
		return a.missed, false
	}
	if !a.blind.read {
		a.blind.read, a.blind.left, a.missed = true, a.earlierEnds(), slices.Clone(a.missed)
		parts := a.inheritedParts()
		for _, note := range slices.Backward(notes) {
			if note.Slots != 0 && note.renamed.After(a.blind.from) && note.renamed.Before(a.blind.to) {
				a.takeNote(note)
				parts = append(parts, missed{Work: note.Work, From: note.written, To: note.renamed})
			}
		}
		a.dateEnds(parts)
	}
	return a.missed, true
}

// earlierEnds returns the ends that may still have to be reported, though their notes are gone. The caller holds the lock.
func (a *Adopter) earlierEnds() map[string]time.Time {
	left := map[string]time.Time{}
	gangs := slices.Collect(maps.Values(a.gangs))
	for gang, at := range a.blind.left {
		if a.gangs == nil || slices.Contains(gangs, gang) {
			left[gang] = at
		}
	}
	return left
}

// inheritedParts returns what the last agent saved as missed, in the first spell. If it reached no controller,
// it knew of no task, and saved all work so. The caller holds the lock.
func (a *Adopter) inheritedParts() []missed {
	return slices.DeleteFunc(slices.Clone(a.missed), func(m missed) bool { return !a.blind.from.IsZero() || !m.Inherited || !m.To.Before(a.firstSeen) })
}

// dateEnds notes when each gang that has gone first left the node, since a later run under its name had no task. The caller holds the lock.
func (a *Adopter) dateEnds(parts []missed) {
	slices.SortFunc(parts, func(m, n missed) int { return m.From.Compare(n.From) })
	for _, m := range parts {
		left, dated := a.blind.left[m.Gang]
		if !hasGang(a.work, m.Gang) && m.To.After(left) && (!dated || m.From.Sub(left) < blindAfter) {
			a.blind.left[m.Gang] = m.To
		}
	}
}

// takeNote is for a job that ended in the blind spell. The caller holds the lock.
func (a *Adopter) takeNote(n note) {
	for i, m := range a.missed {
		if m.Gang == n.Gang && m.Slots&^n.Slots == 0 && !m.From.After(n.renamed) && m.To.After(n.renamed) {
			a.missed[i].To = n.renamed
		}
	}
	if n.written.After(a.blind.from) {
		a.miss(missed{Work: n.Work, From: n.written, To: n.renamed, Inherited: n.written.Before(a.firstSeen)})
	}
}

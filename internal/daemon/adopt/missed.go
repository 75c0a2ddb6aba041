package adopt

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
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
)

// missed is work that has left the node, and is not known to have had a task here.
type missed struct {
	Work
	From, To time.Time
	// Inherited is as in [state.Missed].
	Inherited bool
}

func (m missed) sameRun(other missed) bool {
	return m.Gang == other.Gang && m.From.UnixNano() == other.From.UnixNano()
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

// noteDepartures takes note of the work that is not among the present. The caller holds the lock.
func (a *Adopter) noteDepartures(present []Work, now time.Time) {
	for _, w := range a.work {
		if hasGang(present, w.Gang) {
			continue
		}
		if !a.adopted[w.Gang] {
			began := a.began[w.Gang]
			a.miss(missed{Work: w, From: began, To: now, Inherited: !began.After(a.firstSeen)})
		}
		delete(a.adopted, w.Gang)
	}
}

// offer returns the oldest of the missed work, for a call. The caller holds the lock.
func (a *Adopter) offer(now time.Time) (offered []*pb.MissedWork) {
	for _, m := range a.missed[:min(len(a.missed), state.MaxMissed)] {
		offered = append(offered, &pb.MissedWork{Work: m.message(m.To.Sub(m.From)), Run: m.From.UnixNano(), EndedAgoS: now.Sub(m.To).Seconds(), Inherited: m.Inherited})
	}
	return offered
}

// Keeper carries the missed work from one agent to the next, and finds that which ended between the two.
type Keeper struct {
	Adopter *Adopter
	Notes   Notes
	File    string

	saved []missed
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
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("the last agent's list of jobs that were never adopted is lost", "error", err)
		k.saved = nil
	}
	k.Adopter.mu.Lock()
	defer k.Adopter.mu.Unlock()
	for _, m := range k.saved {
		k.Adopter.miss(m)
	}
}

// keep removes the notes of ended jobs, once the file has all that is needed of them.
func (k *Keeper) keep() error {
	ended, refused, err := k.Notes.list(endedSuffix)
	if err != nil {
		return err
	}
	all, looked := k.Adopter.takeEnded(ended)
	if !looked {
		return nil
	}
	if err := k.save(all); err != nil {
		return err
	}
	for _, note := range ended {
		err = errors.Join(err, os.Remove(note.path))
	}
	for path := range refused {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}

func (k *Keeper) save(all []missed) error {
	if slices.EqualFunc(all, k.saved, missed.sameRun) {
		return nil
	}
	data, err := json.Marshal(all)
	if err != nil {
		return err
	}
	if err := durable.WriteFile(k.File, data, 0o600); err != nil {
		return err
	}
	k.saved = all
	return nil
}

// takeEnded counts as missed the jobs that had ended by the first look for work, and returns all that is missed.
// The caller must not change that.
func (a *Adopter) takeEnded(notes []note) (_ []missed, looked bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, note := range slices.Backward(notes) {
		if note.Slots != 0 && note.renamed.Before(a.firstSeen) && !a.caughtUp {
			a.miss(missed{Work: note.Work, From: note.written, To: note.renamed, Inherited: true})
		}
	}
	a.caughtUp = a.seen
	return a.missed, a.seen
}

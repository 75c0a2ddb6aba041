package controller

import (
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/curtail"
	"splay/internal/power/lease"
)

// This file keeps [lease.Book.BesideStore] ahead of the store's orders: see orders.go in package corridor.

// storeNote is what a leader knows of the notes that are on their way.
type storeNote struct {
	// proposing says that a note awaits its outcome.
	proposing bool
	// current says that a note of this leader's has been applied, and so every one that an earlier leader proposed.
	current bool
	// lowest is the lowest note that has been proposed under this [lease.Change.Number]. Any of them may be the one that is applied.
	number uint64
	lowest site.Watts
}

// noteStore proposes a new note, if one is due.
func (l *leader) noteStore(now site.Time) {
	if store := l.state.Store(); store == nil || store.ReadOnly {
		l.dispatcher.Abandon(l.now, l.storeNoted())
	}
	book, n := l.state.Book(), &l.storeNote
	if l.state.Version() < state.V6 || n.proposing || len(book.Feeders) == 0 {
		return
	}
	highest := book.Cap
	for _, cut := range book.Cuts {
		if cut.Scope == (curtail.Scope{}) && cut.Course.Holds(now) { // It may be under the floors, and the cap never is.
			highest = min(highest, cut.Course.Watts)
		}
	}
	watts := l.dispatcher.Note(l.now, book.BesideStore, highest)
	if watts == book.BesideStore && watts == l.storeCleared() {
		return
	}
	change := lease.Change{Step: lease.NoteStore, Share: watts, Number: book.StoreNotes + 1}
	if n.number != change.Number {
		n.number, n.lowest = change.Number, watts
	}
	n.lowest, n.proposing = min(n.lowest, watts), true
	command := state.Command{Recounts: []lease.Change{change}}
	l.enqueue(&proposal{command: command, duty: true, deadline: l.now.Add(Timeout), done: func(_ state.Result, err error) {
		n.proposing = false
		n.current = n.current || err == nil
	}})
}

// storeNoted returns [corridor.Feed.Noted]. Before format 6 there is no note, and an earlier leader's order may need any cap in force.
func (l *leader) storeNoted() site.Watts {
	book, store := l.state.Book(), l.state.Store()
	if l.state.Version() < state.V6 && store != nil && !store.ReadOnly {
		return book.InForce
	}
	return book.BesideStore
}

// storeCleared returns [corridor.Feed.Cleared].
func (l *leader) storeCleared() site.Watts {
	book, n := l.state.Book(), &l.storeNote
	switch {
	case l.state.Version() < state.V6:
		return book.Cap
	case !n.current:
		return 0
	case n.number > book.StoreNotes:
		return min(book.BesideStore, n.lowest)
	}
	return book.BesideStore
}

// storeHoldsCut reports whether the last step of a recount must wait, because an order of the store's holds the feed over a lower cap.
// That stands in for the note before format 6, and goes when [state.Oldest] is V6.
func (l *leader) storeHoldsCut() bool {
	book := l.state.Book()
	return l.state.Version() < state.V6 && book.Cap < book.InForce && l.dispatcher.Holding(l.now, l.storeNoted()) > book.Cap
}

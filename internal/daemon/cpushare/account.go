package cpushare

import (
	"cmp"
	"container/list"
	"time"

	"github.com/tidwall/btree"
)

// account is a node of the tree that turns are shared along: the root, a class or a caller. It is kept only
// while it has tasks, so the tree's size is bounded by theirs. The Scheduler's lock guards all of it.
type account struct {
	parent *account
	name   string
	// used is its start tag: the processor time that it has had, counted from its parent's clock.
	used time.Duration
	// order breaks ties between equal tags, in favour of the longest wait. It is 0 outside the parent's line.
	order uint64
	refs  int // tasks, at or below it, that have not ended

	tasks list.List // a caller's, that wait for a turn

	children map[string]*account
	line     *btree.BTreeG[*account] // the children that have a task waiting
	clock    time.Duration           // the tag of the child that was served last
	arrivals uint64
}

func newAccount(parent *account, name string) *account { return &account{parent: parent, name: name} }

func (a *account) less(b *account) bool {
	return cmp.Or(cmp.Compare(a.used, b.used), cmp.Compare(a.order, b.order)) < 0
}

// open returns the child with this name, for one more task.
func (a *account) open(name string) *account {
	if a.children == nil {
		a.children = map[string]*account{}
		a.line = btree.NewBTreeGOptions((*account).less, btree.Options{NoLocks: true})
	}
	child := a.children[name]
	if child == nil {
		child = newAccount(a, name)
		a.children[name] = child
	}
	child.refs++
	return child
}

// close undoes open, for a caller and its class.
func (a *account) close() {
	for ; a.parent != nil; a = a.parent {
		a.refs--
		if a.refs == 0 {
			delete(a.parent.children, a.name)
		}
	}
}

// waiting reports whether any task at or below the account waits for a turn.
func (a *account) waiting() bool { return a.tasks.Len() > 0 || a.line != nil && a.line.Len() > 0 }

// enqueue puts a caller that has a task waiting, and its class, in their lines.
func (a *account) enqueue() {
	for ; a.parent != nil && a.order == 0; a = a.parent {
		a.parent.arrivals++
		a.used, a.order = max(a.used, a.parent.clock), a.parent.arrivals
		a.parent.line.Set(a)
	}
}

// dequeue takes a caller and its class out of their lines, if they have no task left waiting.
func (a *account) dequeue() {
	for ; a.parent != nil && !a.waiting(); a = a.parent {
		a.parent.line.Delete(a)
		a.order = 0
	}
}

// next returns the child that is to be served. Some child must be waiting.
func (a *account) next() *account {
	child, _ := a.line.Min()
	a.clock = child.used
	return child
}

// charge moves a caller and its class back in their lines.
func (a *account) charge(cost time.Duration) {
	for ; a.parent != nil; a = a.parent {
		if a.order == 0 {
			a.used += cost
			continue
		}
		a.parent.line.Delete(a)
		a.used += cost
		a.parent.line.Set(a)
	}
}

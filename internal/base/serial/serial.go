// Package serial tells a message that is new from one that is repeated or replayed.
package serial

// Window accepts each of one sender's serial numbers at most once. A number that
// 64 or more have overtaken is refused. The zero Window has seen none.
type Window struct {
	top  uint64
	seen uint64 // bit i: top − i has been accepted
}

// Accept reports whether a number is new, and remembers it.
func (w *Window) Accept(number uint64) bool {
	if number > w.top {
		w.top, w.seen = number, w.seen<<(number-w.top)
	}
	bit := uint64(1) << (w.top - number) // zero if it is too old to tell
	fresh := bit&^w.seen != 0
	w.seen |= bit
	return fresh
}

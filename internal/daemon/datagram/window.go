package datagram

import "splay/internal/base/serial"

// Window accepts each of one sender's stamps at most once. The zero Window has seen none.
type Window struct {
	boot uint64
	seqs serial.Window
}

// Boot returns the latest of the sender's boots that has been accepted.
func (w *Window) Boot() uint64 { return w.boot }

// Accept reports whether stamp is new, and remembers it. Call it only for a
// datagram that has been opened, or a forgery would shut the sender out.
func (w *Window) Accept(stamp Stamp) bool {
	if stamp.Boot > w.boot {
		*w = Window{boot: stamp.Boot}
	}
	return stamp.Boot == w.boot && w.seqs.Accept(stamp.Seq)
}

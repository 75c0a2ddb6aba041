// Package agent is a node's part of splay as a state machine: it holds the
// lease, learns each job's rhythm, and splits the grant among the accelerators.
// It writes no limit itself, and has no clock, socket or goroutine.
//
// With no surge rating, the limits and their overshoot stay inside the grant. With one,
// the grant bounds the draw, and a bucket of joules says how much higher the limits may be.
//
// The agent asks for a job's watts one round trip and one write ahead of its predicted start,
// and has the limit down just after its end. A limit takes each edge in steps, and a step from
// a to b is held while it is worth the feeder's price, which is the speed that a watt buys elsewhere:
//
//	P(the job is computing) × (speed(b) − speed(a)) ≥ price × (b − a)
//
// So the margins widen when watts are plentiful, and narrow when they are scarce. A limit stays up
// where an exchange is too short to pay for the risk at its edges, and takes fewer steps on cards
// that are slow to write. A job with no known rhythm, or with bad sensors, stays at the level.
package agent

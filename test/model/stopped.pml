/*
 * A model of a stopped agent's last word (internal/power/allocator/stopped.go). One node has an allocation of a watt
 * in epoch 1, and epoch 2 has none. The recount lowers the charge if its primary's list shows the node as stopped.
 * The invariant is that the node's allocation is within the charge.
 *
 * Each server acts on a copy of the replicated state that may be of any age. allocations.pml shows that none
 * can tell a node of epoch 1 after the seal, and that is taken as given.
 */
#define STOPS 2

#ifndef BUG
#define BUG 0
#endif
#define RAISES_FROM_ANY_LIST 1
#define LATE_WORD_COUNTS 2
#define RESUMING_IS_NO_REWEIGHING 3

/* Replica is the replicated state. index counts its changes, and weighed is as lease.Book.Weighed. */
typedef Replica { byte index, epoch, lastStop, weighed; bit stopped }
Replica state, primary, other;
bit reweighed, sealed, charge = 1;

bit running = 1, allocation = 1;
byte lastStop; /* on the node's disk */
bit word[STOPS + 1], enrolment[STOPS + 1]; /* calls on their way, by the boot number in them */

inline catchUp(server) {
	server.index = state.index; server.epoch = state.epoch; server.lastStop = state.lastStop;
	server.weighed = state.weighed; server.stopped = state.stopped
}

#define RESUMED(server) (!server.stopped && (lastStop <= server.lastStop || BUG == RAISES_FROM_ANY_LIST))

inline stopAgent(boot) {
	word[boot] = 0; state.index++;
	if
	:: boot > state.lastStop || BUG == LATE_WORD_COUNTS -> state.stopped = 1; state.lastStop = boot
	:: else
	fi
}

inline resume(boot) {
	enrolment[boot] = 0; state.index++;
	reweighed = reweighed || state.stopped && BUG != RESUMING_IS_NO_REWEIGHING;
	state.stopped = 0; state.lastStop = (boot > state.lastStop -> boot : state.lastStop)
}

active proctype site() {
	byte sum;
	d_step { state.epoch = 1; catchUp(primary); catchUp(other) };
	do
	:: d_step { running && lastStop < STOPS -> running = 0; allocation = 0; lastStop++; word[lastStop] = 1 }
	:: d_step { !running -> running = 1; enrolment[lastStop] = 1 }
	:: d_step { word[1] -> stopAgent(1) }
	:: d_step { word[2] -> stopAgent(2) }
	:: d_step { enrolment[1] -> resume(1) }
	:: d_step { enrolment[2] -> resume(2) }
	:: d_step { catchUp(primary) }
	:: d_step { catchUp(other) }
	:: d_step { running && !sealed && other.epoch == 1 && RESUMED(other) -> allocation = 1 }
	:: d_step { state.epoch == 1 -> state.epoch = 2; state.index++; state.weighed = (reweighed -> state.index : 0) }
	:: sealed = (state.epoch == 2)
	/* The primary has the latest Book from the pongs, and its list of nodes may be older. */
	:: d_step { sealed && primary.index >= state.weighed && primary.stopped -> charge = 0 }
	:: d_step { sum = allocation; assert(sum <= charge); sum = 0 }
	od
}

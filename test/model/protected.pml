/*
 * A model of the allocations of nodes with protected jobs (internal/power/lease/protection.go). Two nodes weigh a watt each.
 * The charge is one watt and the Part is 0, so a node has an allocation only by the Boost. Protected jobs start and end
 * at any time. The invariant is that the allocations are within the charge.
 *
 * A server answers from a copy of the state that may be of any age, and any node may miss any recount. allocations.pml
 * shows that no server can tell a node of an earlier epoch after the seal, and that is taken as given.
 */
#define EPOCHS 4
#define CHARGE 1

#ifndef BUG
#define BUG 0
#endif
#define FORGETS_ENDED_JOBS 1
#define SETTLES_WITHOUT_THE_SILENT 2
#define START_IS_NO_REWEIGHING 3
#define CONFIRMS_ANY_ALLOCATION 4
#define CONFIRMS_BEFORE_SEAL 5

#define MIN(a, b) ((a) < (b) -> (a) : (b))

/* Replica is what a server knows. weighed is as in allocator.Node. */
typedef Replica { byte epoch, weighed[2]; bit boost, raises, protects[2] }
Replica state, server;
byte basis, ever, grown; /* as in lease.Protection */
bit highest, counting, sealed;
bit allocation[2], confirmed[2];

#define NOW (state.protects[0] + state.protects[1])
#define NEEDS(away) MIN(highest * ever, state.boost * basis + highest * (away))
#define COUNTED(replica, n) (replica.weighed[n] < replica.epoch)
#define AWAY (2 - (confirmed[0] && COUNTED(state, 0)) - (confirmed[1] && COUNTED(state, 1)))

inline catchUp() {
	server.epoch = state.epoch; server.boost = state.boost; server.raises = state.raises;
	server.weighed[0] = state.weighed[0]; server.protects[0] = state.protects[0];
	server.weighed[1] = state.weighed[1]; server.protects[1] = state.protects[1]
}

inline startOrEnd(n) {
	state.protects[n] = !state.protects[n]; confirmed[n] = 0;
	grown = MIN(grown + state.protects[n], 2);
	state.weighed[n] = (BUG == START_IS_NO_REWEIGHING -> state.weighed[n] : state.epoch)
}

inline open(boosts) {
	state.epoch++; state.boost = (boosts && NOW > 0); highest = (highest || state.boost);
	basis = NOW; ever = (BUG == FORGETS_ENDED_JOBS -> NOW : MIN(ever + grown, 2)); grown = 0;
	state.raises = 0;
	counting = 1; sealed = 0; confirmed[0] = 0; confirmed[1] = 0
}

inline settle(away) {
	ever = MIN(ever, basis + away); highest = (away == 0 -> state.boost : highest);
	state.raises = (NEEDS(away) <= CHARGE); counting = 0
}

#define STEPS_OF(n) \
	:: d_step { startOrEnd(n) } \
	:: d_step { allocation[n] = (server.boost && server.protects[n] && (allocation[n] || server.raises && COUNTED(server, n))) } \
	:: d_step { counting && (sealed || BUG == CONFIRMS_BEFORE_SEAL) && \
		(allocation[n] <= state.boost * state.protects[n] || BUG == CONFIRMS_ANY_ALLOCATION) -> confirmed[n] = 1 }

active proctype site() {
	byte sum;
	do
	STEPS_OF(0)
	STEPS_OF(1)
	:: d_step { catchUp() }
	:: d_step { state.epoch < EPOCHS -> open(0) }
	:: d_step { state.epoch < EPOCHS && NOW <= CHARGE -> open(1) }
	:: d_step { counting && server.epoch == state.epoch -> sealed = 1 }
	:: d_step { counting && sealed -> settle((BUG == SETTLES_WITHOUT_THE_SILENT -> 0 : AWAY)) }
	:: d_step { sum = allocation[0] + allocation[1]; assert(sum <= CHARGE); sum = 0 }
	od
}

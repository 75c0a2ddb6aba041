/*
 * A model of the allocations of nodes with protected jobs (internal/power/lease/protection.go). Two nodes weigh a watt each.
 * The charge is one watt and the Part is 0, so a node has an allocation only by the Boost. Protected jobs start and end
 * at any time. The invariant is that the allocations are within the charge.
 *
 * A server answers from a copy of the state that may be of any age, and any node may miss any recount. allocations.pml
 * shows that no server can tell a node of an earlier epoch after the seal, and that is taken as given.
 *
 * With COVERS, a second server makes covers (callNodes in internal/power/allocator/silent.go). Its Book and its records of the nodes
 * are each of any age, and any nodes may have pledged to it. Until the cover's epoch is closed and sealed, the watts that it keeps
 * must be enough for the allocations of the nodes that it did not count as pledged.
 */
#ifndef EPOCHS
#define EPOCHS 4
#endif
#define CHARGE 1

#ifndef BUG
#define BUG 0
#endif
#define FORGETS_ENDED_JOBS 1
#define SETTLES_WITHOUT_THE_SILENT 2
#define START_IS_NO_REWEIGHING 3
#define CONFIRMS_ANY_ALLOCATION 4
#define CONFIRMS_BEFORE_SEAL 5
#define NEW_JOB_LOWERS_EVER 6
#define COVERS_FROM_OLD_RECORDS 7
#define COVER_GOES_BY_BASIS 8

#define MIN(a, b) ((a) < (b) -> (a) : (b))

/* Replica is what a server knows. weighed is as in allocator.Node. */
typedef Replica { byte epoch, weighed[2]; bit boost, raises, protects[2] }
Replica state, server, coverer;
byte basis, ever, grown; /* as in lease.Protection */
bit highest, counting, sealed;
byte oldest; /* the latest epoch to be sealed, which ends all earlier ones' covers */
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
#ifdef COVERS
	weighedIn = (COUNTED(state, 0) && COUNTED(state, 1) -> weighedIn : state.epoch + 1);
#endif
	state.epoch++; state.boost = (boosts && NOW > 0); highest = (highest || state.boost);
	basis = NOW; ever = (BUG == FORGETS_ENDED_JOBS -> NOW : MIN(ever + grown, 2)); grown = 0;
	state.raises = 0;
	counting = 1; sealed = 0; confirmed[0] = 0; confirmed[1] = 0
}

inline settle(away) {
	ever = MIN(ever, basis + away); highest = (away == 0 -> state.boost : highest);
	state.raises = (NEEDS(away) <= CHARGE); counting = 0
}

#ifdef COVERS
/* The coverer's Book. weighedIn is the latest epoch to open after a reweighing, as lease.Book.Weighed is, and listed is its records' epoch. */
byte weighedIn, bookWeighedIn, bookEver, listed;
bit bookHighest;
/* The cover that is running: it was made in the epoch covered, and keeps owed for the nodes that it marks. */
byte covered, owed;
bit keptFor[2];

inline takeBook() {
	coverer.epoch = state.epoch; coverer.boost = state.boost; bookEver = ever; bookHighest = highest; bookWeighedIn = weighedIn
}

inline takeRecords() {
	coverer.weighed[0] = state.weighed[0]; coverer.protects[0] = state.protects[0];
	coverer.weighed[1] = state.weighed[1]; coverer.protects[1] = state.protects[1];
	listed = state.epoch
}

inline call(n, pledged) {
	keptFor[n] = !(pledged && COUNTED(coverer, n));
	if
	:: pledged || coverer.epoch == oldest && allocation[n] <= coverer.boost * coverer.protects[n] -> /* or else it has confirmed */
		unpledged = unpledged - COUNTED(coverer, n);
		owed = owed + (!pledged && COUNTED(coverer, n) && coverer.protects[n] && coverer.boost);
		others = others - MIN(others, (coverer.protects[n] && (COUNTED(coverer, n) || BUG == NEW_JOB_LOWERS_EVER)))
	:: else
	fi
}

inline cover(first, second) {
	covered = coverer.epoch; owed = 0; unpledged = 2;
	others = (BUG == COVER_GOES_BY_BASIS && coverer.epoch == state.epoch -> basis : bookEver);
	call(0, first); call(1, second);
	owed = owed + bookHighest * MIN(others, unpledged); others = 0; unpledged = 0;
	/* One cover is enough for a run, since none changes what follows. Forgetting what it was made from saves states. */
	coverer.epoch = 0; coverer.boost = 0; bookEver = 0; bookHighest = 0; bookWeighedIn = 0; listed = 0;
	coverer.weighed[0] = 0; coverer.protects[0] = 0; coverer.weighed[1] = 0; coverer.protects[1] = 0
}

#define WEIGHS (listed >= bookWeighedIn || BUG == COVERS_FROM_OLD_RECORDS)
#endif

#define STEPS_OF(n) \
	:: d_step { startOrEnd(n) } \
	:: d_step { allocation[n] = (server.boost && server.protects[n] && (allocation[n] || server.raises && COUNTED(server, n))) } \
	:: d_step { counting && (sealed || BUG == CONFIRMS_BEFORE_SEAL) && \
		(allocation[n] <= state.boost * state.protects[n] || BUG == CONFIRMS_ANY_ALLOCATION) -> confirmed[n] = 1 }

active proctype site() {
	byte sum, others, unpledged;
	do
	STEPS_OF(0)
	STEPS_OF(1)
	:: d_step { catchUp() }
	:: d_step { state.epoch < EPOCHS -> open(0) }
	:: d_step { state.epoch < EPOCHS && NOW <= CHARGE -> open(1) }
	:: d_step { counting && server.epoch == state.epoch -> sealed = 1; oldest = state.epoch }
	:: d_step { counting && sealed -> settle((BUG == SETTLES_WITHOUT_THE_SILENT -> 0 : AWAY)) }
	:: d_step { sum = allocation[0] + allocation[1]; assert(sum <= CHARGE); sum = 0 }
#ifdef COVERS
	:: d_step { covered == 0 -> takeBook() }
	:: d_step { covered == 0 -> takeRecords() }
	:: d_step { covered == 0 && WEIGHS -> cover(0, 0) }
	:: d_step { covered == 0 && WEIGHS -> cover(1, 0) }
	:: d_step { covered == 0 && WEIGHS -> cover(1, 1) }
	:: d_step { covered >= oldest && covered > 0 -> sum = keptFor[0] * allocation[0] + keptFor[1] * allocation[1]; assert(sum <= owed); sum = 0 }
#endif
	od
}

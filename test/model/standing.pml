/*
 * A model of standing and of the call (internal/power/lease/stand.go, internal/power/allocator/stand.go). One node has an allocation
 * of a watt, which it may lend, and beside which it may borrow another. A recount then lowers the allocation to nothing.
 * allocations.pml has the cap: its nodes may stop asking at any time, which is all that standing is to it. This model has the rest:
 *
 *   - a node that stands has lent nothing, and holds nothing beyond its allocation
 *   - it takes no order from a keeper that has been replaced
 *   - the recount never waits for a heartbeat: until it ends, the node is asking or is being called
 *
 * Another server may answer any ask, and prolong the node's leave. The node is then still owed its own server's answer.
 * The last is why a recount ends, given that one of the repeated calls arrives. Any message may be lost or late, and a call repeated.
 */
#ifndef BUG
#define BUG 0
#endif
#define STANDS_ON_A_LOAN 1
#define STANDS_WHILE_PLEDGED 2
#define ORDER_IN_A_CALL 3
#define CUT_WITH_NO_CALL 4
#define CALLS_ONCE 5
#define AN_ASK_ENDS_THE_CALLS 6
#define STANDBY_SETTLES_AN_ASK 7
#define STANDBY_PROLONGS_A_LOAN 8

#define ASKS 4

/* The node. owed says that its latest ask has had no answer, so that it will ask again. */
byte seq;
bit allocation = 1, pledged = 1, loan = 1, stands, called, owed;

/* The server. It has given leave in its latest answer, and is calling. */
byte heard, keeper;
bit cut, confirmed, leave, calling;

/* The messages on their way. An answer is timely while its keeper cannot have been replaced. */
typedef Ask { bit sent, allocation, willing }
typedef Answer { bit sent, leave, allocation, timely; byte keeper }
Ask asks[ASKS + 1];
Answer answers[ASKS + 1];
bit call[2], strayOrder;

#define CAN_STAND ((!loan || BUG == STANDS_ON_A_LOAN) && (!pledged || BUG == STANDS_WHILE_PLEDGED))
#define AWAITED (cut && !confirmed)

inline serve(i) {
	asks[i].sent = 0;
	if
	:: i > heard ->
		heard = i;
		confirmed = confirmed || cut && !asks[i].allocation;
		leave = asks[i].willing;
		calling = leave && AWAITED && BUG != AN_ASK_ENDS_THE_CALLS;
		answers[i].sent = 1; answers[i].leave = leave; answers[i].allocation = !cut; answers[i].timely = 1; answers[i].keeper = keeper
	:: else
	fi;
	asks[i].allocation = 0; asks[i].willing = 0
}

inline receive(i) {
	if
	:: answers[i].timely ->
		strayOrder = strayOrder || answers[i].keeper != keeper;
		allocation = allocation && answers[i].allocation;
		owed = owed && i != seq;
		stands = answers[i].leave && CAN_STAND
	:: else
	fi;
	lose(i)
}

inline lose(i) {
	answers[i].sent = 0; answers[i].leave = 0; answers[i].allocation = 0; answers[i].timely = 0; answers[i].keeper = 0
}

inline takeCall(from) {
	called = called || stands;
	strayOrder = strayOrder || BUG == ORDER_IN_A_CALL && from != keeper
}

#define MESSAGES(i) \
	:: d_step { asks[i].sent -> serve(i) } \
	:: d_step { asks[i].sent -> asks[i].sent = 0; asks[i].allocation = 0; asks[i].willing = 0 } \
	:: d_step { answers[i].sent -> receive(i) } \
	:: d_step { answers[i].sent -> lose(i) } \
	:: answers[i].timely = 0

active proctype site() {
	byte sum;
	do
	/* A node that stands asks at its heartbeat too, which may come at any time. */
	:: d_step { seq < ASKS -> seq++; asks[seq].sent = 1; asks[seq].allocation = allocation; asks[seq].willing = CAN_STAND; owed = 1; called = 0 }
	MESSAGES(1)
	MESSAGES(2)
	MESSAGES(3)
	MESSAGES(4)
	:: d_step { owed && (CAN_STAND || BUG == STANDBY_PROLONGS_A_LOAN) -> stands = 1; owed = BUG != STANDBY_SETTLES_AN_ASK }
	:: pledged = 0
	:: loan = 0
	:: d_step { !cut -> cut = 1; calling = leave && BUG != CUT_WITH_NO_CALL }
	:: d_step { calling -> call[keeper] = 1; calling = BUG != CALLS_ONCE }
	:: d_step { call[0] -> takeCall(0) }
	:: d_step { call[1] -> takeCall(1) }
	:: call[0] = 0
	:: call[1] = 0
	/* A keeper is replaced only once its answers' terms are over. */
	:: d_step { !answers[1].timely && !answers[2].timely && !answers[3].timely && !answers[4].timely -> keeper = 1 }
	:: d_step {
		sum = stands && (loan || pledged) || strayOrder;
		sum = sum || AWAITED && stands && !called && !owed && !calling;
		assert(sum <= 0); sum = 0
	}
	od
}

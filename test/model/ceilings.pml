/*
 * A model of the loans beneath a named limit (internal/power/lease/ceiling.go and limit.go). Two nodes share a pool.
 * Each has a slice of one watt, and can draw two. The invariant is that they hold no more than their slices together.
 *
 * One server takes their promises, and lends. Any other may extend a lease, or raise a node to its ceiling. Asks may be lost,
 * answers may be lost or late, and agents may restart. No answer is overtaken, no second server lends, and no slice changes.
 */
#define TERM 2
#define PROMISE 4

#ifndef BUG
#define BUG 0
#endif
#define LENDS_ON_A_SHORT_PROMISE 1
#define EXTENSION_RENEWS_LOAN 2
#define OTHER_SERVER_IGNORES_PROMISE 3
#define RESTART_FORGETS_PROMISE 4
#define LOAN_DATED_ON_ARRIVAL 5
#define LENDER_RAISED_AT_ONCE 6

#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* Every time is the number of ticks that are left. */
byte held[2], loan[2], promise[2]; /* at the nodes */
byte count[2], promised[2];        /* at the server */
byte answer[2], good[2];           /* on its way */
byte room;

/* A node's term of the pool's sum, as low as it can be within a term. */
#define LASTS(n) (promised[n] >= TERM || BUG == LENDS_ON_A_SHORT_PROMISE && promised[n] > 0)
#define LEFT(n) (LASTS(n) -> 1 - count[n] : MIN(1 - count[n], 0))

inline ask(n, wanted) {
	count[n] = MAX(held[n], answer[n]);
	promised[n] = promise[n];
	if
	:: promised[n] == 0 -> room = 1
	:: LASTS(n) -> room = 1 + LEFT(1 - n)
	:: else -> room = MIN(1, 1 + LEFT(1 - n))
	fi;
	room = (BUG == LENDER_RAISED_AT_ONCE -> MAX(room, 1) : room);
	answer[n] = MIN(wanted, room); good[n] = TERM;
	count[n] = MAX(count[n], answer[n]); room = 0
}

inline receive(n) {
	good[n] = (BUG == LOAN_DATED_ON_ARRIVAL -> TERM : good[n]);
	held[n] = MAX(held[n], answer[n]);
	loan[n] = (answer[n] > 1 -> MAX(loan[n], good[n]) : loan[n]);
	promise[n] = MAX(promise[n], good[n] + PROMISE - TERM);
	answer[n] = 0; good[n] = 0
}

inline age(n) {
	loan[n] = MAX(loan[n] - 1, 0); promise[n] = MAX(promise[n] - 1, 0);
	promised[n] = MAX(promised[n] - 1, 0); good[n] = MAX(good[n] - 1, 0);
	held[n] = (loan[n] > 0 -> held[n] : MIN(held[n], 1));
	answer[n] = (good[n] > 0 -> answer[n] : 0)
}

#define STEPS_OF(n) \
	:: d_step { ask(n, 0) } \
	:: d_step { ask(n, 1) } \
	:: d_step { ask(n, 2) } \
	:: d_step { good[n] > 0 -> receive(n) } \
	:: d_step { held[n] > 0 -> held[n]-- } \
	:: d_step { promise[n] == 0 || BUG == OTHER_SERVER_IGNORES_PROMISE -> held[n] = MAX(held[n], 1) } \
	:: d_step { BUG == EXTENSION_RENEWS_LOAN -> loan[n] = TERM } \
	:: d_step { promise[n] = (BUG == RESTART_FORGETS_PROMISE -> 0 : PROMISE); answer[n] = 0; good[n] = 0 }

active proctype site() {
	byte sum;
	do
	STEPS_OF(0)
	STEPS_OF(1)
	:: d_step { age(0); age(1) }
	:: d_step { sum = held[0] + held[1]; assert(sum <= 2); sum = 0 }
	od
}

/*
 * A model of how a silent node's task is ended (internal/cluster/vouch). The invariant is that at most one attempt runs:
 * the leader starts the next only when the task's deadline has passed for good.
 *
 * The task has three witnesses. Time goes in ticks, and each clock is kept as an age, so the run has no end and the states
 * are finite. Every message may be lost, or held for any time. Witnesses restart, dismissals lapse and leaders change
 * without bound. The clocks' drift and the time that a kill takes are left out, since a margin covers both.
 *
 * The witnesses are alike, so the quorum that the leader counts is taken to be the first two. The third does the worst
 * that it can, and vouches at every instant. A TERM of 1 would prove nothing, since every task would end at the first tick.
 */
#define WITNESSES 3
#ifndef TERM
#define TERM 2
#endif

#ifndef BUG
#define BUG 0
#endif
#define ONE_WITNESS_VOUCHES 1
#define ONE_REFUSAL_ENDS 2
#define RESTART_KEEPS_REFUSAL 3
#define TERMS_NEED_NOT_MEET 4
#define PASSED_DEADLINE_MOVES 5
#define VOUCH_DATED_ON_ARRIVAL 6
#define REFUSAL_DATED_ON_ARRIVAL 7
#define STALE_READ_RENEWS 8
#define REFUSAL_DATED_BY_ORDER 9
#define COUNTS_FROM_BEFORE_GIVING_UP 10
#define READ_GOES_UNNOTED 11
#define NEW_LEADER_KNOWS_NO_READ 12
#define RESTART_FORGETS_CALLS 13

/* An age stops at OLD. NONE is no message, or no evidence. */
#define OLD TERM
#define NONE 9
#define OLDER(age) (age < OLD -> age + 1 : age)
#define MIN(a, b) (a < b -> a : b)
#define MAX(a, b) (a > b -> a : b)

/* The task runs while renewed is under TERM. The rest are the ages of its questions. */
byte renewed;
byte vouched[WITNESSES]; /* the latest that each witness has answered */
/* One yes at a time is on its way, from a witness or a controller. Others may overtake it. */
#define CONTROLLER WITNESSES
byte sender = NONE, yes;

bit refusing[WITNESSES];
byte uncalled[WITNESSES]; /* the age of its last yes. One that has restarted reports less, which is only safer. */

/* The replicated state, and the age of the last read that the leader has confirmed, or of its election. */
bit givenUp, nextAttempt;
byte known;

/* One order at a time is under way. Its answer names the refusal that the leader knows, or a new one. */
byte called = NONE, orderAge, unheard;
bit answered, sameRefusal;
bit unbroken[WITNESSES];        /* the witness's refusal is the one that the leader knows */
byte from[WITNESSES] = NONE;    /* ages of the stretch that the leader is sure of */
byte until[WITNESSES] = NONE;

#define RUNS (renewed < TERM)
#define HEEDS (RUNS || BUG == PASSED_DEADLINE_MOVES)
#define MEDIAN(a) MAX(MIN(a[0], a[1]), MIN(MAX(a[0], a[1]), a[2]))
#define LATEST(a) MIN(MIN(a[0], a[1]), a[2])
#define BY_QUORUM (BUG == ONE_WITNESS_VOUCHES -> LATEST(vouched) : MEDIAN(vouched))
#define KNOWN (BUG == COUNTS_FROM_BEFORE_GIVING_UP -> FAR : known)
#define LASTED(w) (from[w] != NONE && until[w] != NONE && MIN(from[w], KNOWN) >= until[w] + TERM)
#define TOGETHER(a, b) (LASTED(a) && LASTED(b) && (MIN(MIN(from[a], from[b]), KNOWN) >= MAX(until[a], until[b]) + TERM || BUG == TERMS_NEED_NOT_MEET))
#define OVER (TOGETHER(0, 1) || BUG == ONE_REFUSAL_ENDS && LASTED(0))

inline takeVouch(w, age) {
	vouched[w] = MIN(vouched[w], age);
	renewed = (HEEDS -> MIN(renewed, BY_QUORUM) : renewed)
}

inline takeLateYes() {
	if
	:: sender == CONTROLLER -> renewed = (HEEDS -> MIN(renewed, yes) : renewed)
	:: else -> yes = (BUG == VOUCH_DATED_ON_ARRIVAL -> 0 : yes); takeVouch(sender, yes)
	fi;
	sender = NONE; yes = 0
}

/* A restart and the lapse of a dismissal are alike. */
inline forget(w) {
	refusing[w] = 0;
	unbroken[w] = unbroken[w] && BUG == RESTART_KEEPS_REFUSAL
}

inline takeOrder() {
	refusing[called] = 1; answered = 1; sameRefusal = unbroken[called]; unbroken[called] = 1;
	unheard = uncalled[called]
}

inline takeRefusal() {
	if
	:: !sameRefusal || from[called] == NONE -> from[called] = (BUG == REFUSAL_DATED_BY_ORDER -> orderAge : 0)
	:: else
	fi;
	from[called] = MAX(from[called], unheard);
	until[called] = (BUG == REFUSAL_DATED_ON_ARRIVAL -> 0 : orderAge);
	until[called] = (until[called] <= MIN(from[called], TERM) -> until[called] : NONE);
	hangUp()
}

/* If the answer that named a new refusal is lost, the next one is as new to the leader. */
inline loseCall() {
	if
	:: answered && !sameRefusal -> unbroken[called] = 0
	:: else
	fi;
	hangUp()
}

inline hangUp() { called = NONE; orderAge = 0; unheard = 0; answered = 0; sameRefusal = 0 }

/* The stretches' ages go further than the others, so that two can be told apart which do not meet. */
#define FAR (2 * TERM)
inline grow(w) {
	vouched[w] = OLDER(vouched[w]);
	uncalled[w] = OLDER(uncalled[w]);
	from[w] = (from[w] < FAR -> from[w] + 1 : from[w]);
	until[w] = (until[w] < TERM -> until[w] + 1 : NONE) /* an older one can show no whole term */
}

inline dropEvidence(w) { from[w] = NONE; until[w] = NONE; unbroken[w] = 0 }

inline elect() { known = (BUG == NEW_LEADER_KNOWS_NO_READ -> FAR : 0); hangUp(); dropEvidence(0); dropEvidence(1) }

#define EACH(w) \
	:: d_step { !refusing[w] -> uncalled[w] = 0; takeVouch(w, 0) } \
	:: d_step { !refusing[w] && sender == NONE -> uncalled[w] = 0; sender = w } \
	:: d_step { BUG == RESTART_FORGETS_CALLS -> uncalled[w] = OLD; forget(w) } \
	:: d_step { refusing[w] -> forget(w) } \
	:: d_step { called == NONE && !nextAttempt && (givenUp || BUG == COUNTS_FROM_BEFORE_GIVING_UP) -> called = w }

active proctype site() {
	byte sum;
	do
	EACH(0)
	EACH(1)
	:: d_step { (!givenUp || BUG == STALE_READ_RENEWS) && sender == NONE -> sender = CONTROLLER; known = (givenUp || BUG == READ_GOES_UNNOTED -> known : 0) }
	:: d_step { sender != NONE -> takeLateYes() }
	:: d_step { !givenUp -> givenUp = 1 }
	:: d_step { called != NONE && !answered -> takeOrder() }
	:: d_step { answered -> takeRefusal() }
	:: d_step { called != NONE -> loseCall() }
	:: d_step { givenUp -> elect() }
	/* The log has told the next leader of the last read. A word that arrives late makes that read younger, which is only safer. */
	:: d_step { givenUp -> hangUp(); dropEvidence(0); dropEvidence(1) }
	:: d_step { givenUp && OVER -> nextAttempt = 1; elect() }
	:: d_step {
		HEEDS ->
		renewed = OLDER(renewed); yes = (sender != NONE -> OLDER(yes) : 0); grow(0); grow(1);
		known = (!nextAttempt && known < FAR -> known + 1 : known);
		orderAge = (called != NONE && orderAge < FAR -> orderAge + 1 : orderAge)
	}
	:: d_step { nextAttempt -> sum = nextAttempt + RUNS; assert(sum <= 1); sum = 0 }
	od
}

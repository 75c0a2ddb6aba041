/*
 * A model of how a task's witnesses are replaced (state.Handover). The invariant is that of witnesses.pml: the leader
 * starts the next attempt only when the task's deadline has passed for good.
 *
 * That model shows that most of a panel act as one witness, whose refusal the leader can time. So here a panel is one
 * witness, and the leader knows for how long it has refused without a break. A panel is named by its serial.
 * Reads and confirmations may be lost or held for any time, the agent restarts from its disk, and the cluster is
 * restored once from a backup of any age. A panel that does not refuse may vouch at any instant.
 * The time in which the task does not call counts as a refusal, so one may begin at any instant.
 */
#define TERM 2
#define SERIALS 4

#ifndef BUG
#define BUG 0
#endif
#define FORMER_PANEL_FORGOTTEN 1
#define CONFIRMS_BEFORE_STORING 2
#define CONFIRMS_AFTER_GIVING_UP 3
#define CHANGES_DURING_HANDOVER 4
#define RESTORE_TRUSTS_BACKUP 5
#define ANY_SERIAL_CONFIRMS 6
#define PANELS_REFUSE_IN_TURN 7
#define GOES_BACK_TO_EARLIER_PANEL 8
#define CONFIRMATION_IS_NO_READ 9

#define NONE 9
#define UNKNOWN 8
#define OLDER(age) (age < TERM -> age + 1 : age)
#define MIN(a, b) (a < b -> a : b)

/* The task: the age of its last renewal, the panel that it asks, and the one on its disk. */
byte renewed, asks, stored;
/* A read's answer and a confirmation that are on their way. */
byte named = NONE, readAge, confirmation = NONE;

/* For how long each panel has refused, or NONE while it vouches. */
byte refused[SERIALS] = NONE;
bit lasted[SERIALS]; /* only for PANELS_REFUSE_IN_TURN */

/* The replicated state. former is NONE unless the task's word is awaited. */
byte present, former = NONE, latest;
bit givenUp, nextAttempt;
byte known; /* the age of the last read, which a confirmation is too */
/* A backup of the running attempt. */
byte backupPresent = NONE, backupFormer;
bit restored;

#define RUNS (renewed < TERM)
#define REFUSED(p) (refused[p] == TERM || lasted[p])
#define FORMER_OVER (former == NONE || BUG == FORMER_PANEL_FORGOTTEN || former != UNKNOWN && REFUSED(former))
#define OVER (known == TERM && REFUSED(present) && FORMER_OVER)

inline grow(p) {
	refused[p] = (refused[p] == NONE -> NONE : OLDER(refused[p]));
	lasted[p] = lasted[p] || BUG == PANELS_REFUSE_IN_TURN && refused[p] == TERM && known == TERM
}

inline restore() {
	restored = 1; givenUp = 0; known = 0;
	refused[0] = NONE; refused[1] = NONE; refused[2] = NONE; refused[3] = NONE;
	if
	:: BUG == RESTORE_TRUSTS_BACKUP -> present = backupPresent; former = backupFormer
	:: else -> latest++; present = latest; former = UNKNOWN
	fi;
	backupPresent = NONE; backupFormer = 0
}

#define EACH(p) \
	:: d_step { (p == present || p == former) && refused[p] == NONE -> refused[p] = 0 } \
	:: d_step { refused[p] != NONE -> refused[p] = NONE }

active proctype site() {
	byte sum;
	do
	EACH(0)
	EACH(1)
	EACH(2)
	EACH(3)
	:: d_step { RUNS && refused[asks] == NONE -> renewed = 0 }
	:: d_step { !givenUp && named == NONE -> named = present; known = 0 }
	:: d_step { named != NONE -> named = NONE; readAge = 0 }
	/* The answer stays, and may come again: a cluster that has been replaced can still give it. */
	:: d_step {
		named != NONE ->
		renewed = (RUNS -> MIN(renewed, readAge) : renewed);
		asks = (named > asks || BUG == GOES_BACK_TO_EARLIER_PANEL -> named : asks)
	}
	:: d_step { !givenUp && present > asks -> asks = present }
	:: d_step { stored != asks -> stored = asks }
	:: d_step { stored != asks -> asks = stored }
	:: d_step { confirmation == NONE -> confirmation = (BUG == CONFIRMS_BEFORE_STORING -> asks : stored); known = (BUG == CONFIRMATION_IS_NO_READ || givenUp -> known : 0) }
	:: d_step { confirmation != NONE -> confirmation = NONE }
	:: d_step {
		confirmation != NONE && (confirmation == present || BUG == ANY_SERIAL_CONFIRMS) && (!givenUp || BUG == CONFIRMS_AFTER_GIVING_UP) ->
		former = NONE; confirmation = NONE
	}
	:: d_step {
		!givenUp && latest < SERIALS - 1 && (former == NONE || BUG == CHANGES_DURING_HANDOVER) ->
		former = present; latest++; present = latest
	}
	:: d_step { !givenUp && !restored && backupPresent == NONE -> backupPresent = present; backupFormer = former }
	:: d_step { backupPresent != NONE && !nextAttempt && latest < SERIALS - 1 -> restore() }
	:: d_step { !givenUp -> givenUp = 1 }
	:: d_step { givenUp && OVER -> nextAttempt = 1 }
	:: d_step {
		renewed = OLDER(renewed); readAge = (named != NONE -> OLDER(readAge) : 0); known = OLDER(known);
		grow(0); grow(1); grow(2); grow(3)
	}
	:: d_step { nextAttempt -> sum = nextAttempt + RUNS; assert(sum <= 1); sum = 0 }
	od
}

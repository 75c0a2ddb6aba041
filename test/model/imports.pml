/*
 * A model of imports (internal/power/lease/imports.go and exchange.go). One feeder has a charge of one
 * watt, which is the allocation of its one node. Two nodes of another feeder, which has none, import
 * from it. The invariant is that all three together may draw no more than that watt.
 *
 * What allocations.pml shows is taken as given: a cover needs a pledge that outlasts it, and a successor
 * mints only a term after a majority has the close. Time is as there, and no step is ever forced.
 */
#define TERM 2
#define COVER (TERM + 1)
#define PLEDGE (COVER + 1)

#ifndef BUG
#define BUG 0
#endif
#define EXPORT_IS_LENT 1
#define OUTLASTS_COVER 2
#define OUTLASTS_EPOCH 3
#define LATE_ANSWER_RAISES 4
#define RESTART_FREES 5

#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define LESS(a, b) ((a) > (b) -> (a) - (b) : 0)

/* The exporter. Its watt is in the pool unless its node holds it. */
bit held, exported, closed, knowsClose, minted;
byte pledged, covered, seal;

/* An importer. until is when its import ends, and orphaned is the same for its last agent's. */
typedef Node { byte until, orphaned }
/* The server's lease.Importer. It has the watt until an instant, and is of this agent if current. */
typedef Importer { byte until; bit current }
/* A node's ask, and then the answer. It is superseded once the node has asked again. */
typedef Message { byte kind, age, lasts; bit imported, superseded }
#define ASK 1
#define GRANT 2

Node node[2];
Importer importer[2];
Message message[4]; /* two for each node, the older first */
bit restarted;

inline drop(m) { message[m].kind = 0; message[m].age = 0; message[m].lasts = 0; message[m].imported = 0; message[m].superseded = 0 }

inline poll(n) {
	message[2*n].kind = message[2*n+1].kind; message[2*n].age = message[2*n+1].age;
	message[2*n].lasts = message[2*n+1].lasts; message[2*n].imported = message[2*n+1].imported;
	message[2*n].superseded = (message[2*n].kind != 0);
	drop(2*n+1);
	message[2*n+1].kind = ASK; message[2*n+1].imported = (node[n].until > 0)
}

inline release(n) {
	exported = exported && importer[n].until == 0;
	importer[n].until = 0
}

/* Exchange.Take and Exchange.Give. A server ignores an ask that a later one has overtaken. */
inline serve(n, m) {
	if
	:: m == 2*n+1 && message[2*n].kind == ASK -> drop(2*n)
	:: else
	fi;
	if
	:: !message[m].imported && (importer[n].current || BUG == RESTART_FREES) -> release(n)
	:: else
	fi;
	/* A server that lacks the close is vouched for only by a ping from before a majority had that. */
	message[m].lasts = (closed && !knowsClose -> seal : TERM);
	message[m].lasts = (BUG == OUTLASTS_COVER -> message[m].lasts : MIN(message[m].lasts, covered));
	if
	:: knowsClose && BUG != OUTLASTS_EPOCH -> message[m].lasts = 0
	:: importer[n].until > 0 && !importer[n].current -> message[m].lasts = 0
	:: importer[n].until == 0 && (held || exported) -> message[m].lasts = 0
	:: else
	fi;
	if
	:: message[m].lasts > 0 ->
		exported = 1; importer[n].current = 1; importer[n].until = MAX(importer[n].until, message[m].lasts);
		message[m].kind = GRANT; message[m].imported = 0
	:: else -> drop(m)
	fi
}

/* Holder.takeImport. */
inline takeImport(n, m) {
	if
	:: node[n].until > 0 || !message[m].superseded || BUG == LATE_ANSWER_RAISES ->
		node[n].until = MAX(node[n].until, LESS(message[m].lasts, message[m].age))
	:: else
	fi;
	drop(m)
}

inline restart(n) {
	restarted = 1; node[n].orphaned = node[n].until; node[n].until = 0; importer[n].current = 0;
	drop(2*n); drop(2*n+1)
}

inline ageMessage(m) {
	if
	:: message[m].kind != 0 && message[m].age < TERM -> message[m].age++
	:: else
	fi
}

inline ageNode(n) {
	node[n].until = LESS(node[n].until, 1); node[n].orphaned = LESS(node[n].orphaned, 1);
	if
	:: importer[n].until == 1 -> release(n) /* Exchange.Expire */
	:: else -> importer[n].until = LESS(importer[n].until, 1)
	fi;
	ageMessage(2*n); ageMessage(2*n+1)
}

#define STEPS(n) \
	:: d_step { poll(n) } \
	:: d_step { message[2*n].kind == ASK -> serve(n, 2*n) } \
	:: d_step { message[2*n+1].kind == ASK -> serve(n, 2*n+1) } \
	:: d_step { message[2*n].kind == GRANT -> takeImport(n, 2*n) } \
	:: d_step { message[2*n+1].kind == GRANT -> takeImport(n, 2*n+1) } \
	:: node[n].until = 0 /* it hands the import back */ \
	:: d_step { !restarted -> restart(n) }

#define DRAWS(n) (node[n].until + node[n].orphaned > 0)

active proctype site() {
	byte sum;
	do
	STEPS(0)
	STEPS(1)
	:: d_step { pledged = LESS(pledged, 1); covered = LESS(covered, 1); seal = LESS(seal, 1); ageNode(0); ageNode(1) }
	:: pledged = PLEDGE
	:: d_step { pledged >= COVER -> covered = COVER }
	:: d_step { !exported || BUG == EXPORT_IS_LENT -> held = 1 }
	:: held = 0
	:: d_step { !closed -> closed = 1; seal = TERM }
	:: knowsClose = closed
	:: minted = closed && seal == 0 /* a successor gives the watt out again */
	:: d_step { sum = (held || minted || pledged == 0) + DRAWS(0) + DRAWS(1); assert(sum <= 1); sum = 0 }
	od
}

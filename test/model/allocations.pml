/*
 * A model of one feeder's leases, allocations and pledges, for the model checker spin. The script
 * beside it visits every state of some small instances, and requires in each that
 *
 *     the sum of what the nodes may draw above their floors <= the feeder's charge in the Book.
 *
 * The Book keeps the floors and the charges within the caps, so that is the promise of the cap.
 * Each inline is named for the function of internal/power/lease or internal/power/allocator that it
 * follows, and must change with it. journal/model-check.md says what the model leaves out.
 *
 * Whatever only decides who should get watts is a free choice here: any server may give, cover or
 * bequeath at any time, and any node may ask, hand back or move. No step is ever forced, so every
 * crash, freeze, partition and lost message is among the runs. A server is one run of a process.
 * The second therefore stands for the standby, and for the primary after a restart.
 *
 * Time passes in ticks. An instant is stored as the ticks that are left until it, so 0 is the past.
 */

/* The instance. */
#ifndef SERVERS
#define SERVERS 1
#endif
#ifndef EPOCHS /* each after the first is a recount */
#define EPOCHS 1
#endif
#ifndef OPENS /* the shares and Parts that a recount may be opened with */
#define OPENS SAME
#endif
#ifndef PRIMARY_AFTER /* the server that recounts are opened at; server 0 is the first primary */
#define PRIMARY_AFTER (SERVERS - 1)
#endif
#ifndef FIRST_PART
#define FIRST_PART 1
#endif
#ifndef RESTARTS /* of agents, in one run */
#define RESTARTS 0
#endif
#ifndef MOVES /* to another session, in one run, apart from those into a later epoch */
#define MOVES 0
#endif
#ifndef DELAYS /* whether a message may be late, and be overtaken */
#define DELAYS 0
#endif
#ifndef TERM /* in ticks. With 1 no lease is ever renewed in time, which hides some runs */
#define TERM 2
#endif
#ifndef LENDERS /* nodes whose allocation is a watt. Any other has none, and can only borrow */
#define LENDERS 2
#endif
#ifndef SHARE /* in watts */
#define SHARE LENDERS
#endif
#ifndef GAP /* whether the lender's watt is the gap under its floor (lease/gap.go), which it has whatever it is told */
#define GAP 0
#endif
#define COVER (TERM + 1)
#define PLEDGE (COVER + 1) /* Term + Notice */
#define NODES 2
#define WEIGHT(x) ((x) < LENDERS -> 1 : 0)

#define SAME 1 /* as after a failover: the whole share, with allocations */
#define CUT 2  /* a watt less, and no allocations */

/* The planted bugs. Each drops one rule, and the script requires that this breaks the cap. */
#ifndef BUG
#define BUG 0
#endif
#define BORROWS_WITHOUT_COVER 1
#define RESERVES_NOTHING_FOR_SILENT 2
#define IGNORES_TAKEN 3
#define PLEDGE_SHORTER_THAN_COVER 4
#define PLEDGE_DATED_ON_ARRIVAL 5
#define LAPSE_RETURNS_ALL 6
#define RESTART_FORGETS_PLEDGE 7
#define LEAVING_FREES_TAKEN 8
#define SAVE_DROPS_RUNNING_COVER 9
#define PLEDGE_OUTLIVES_EPOCH 10
#define COVER_OUTLIVES_EPOCH 11
#define BEQUEATHS_RESERVE 12
#define BURNS_RESERVE 13
#define RAISES_AT_OPEN 14
#define NO_CHARGE_FOR_UNCONFIRMED 15
#define CONFIRMS_BEFORE_SEAL 16
#define MINTS_BEFORE_SEAL 17
#define GOES_BACK_WHILE_PLEDGED 18
#define GOES_BACK_WITH_NO_ALLOCATION 19
#define HEIR_KEEPS_ALL 20
#define COVER_FALLS_BACK 21
#define OWES_NO_GAP 22
#define FORGETS_EARLIER_GAPS 23

#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define LESS(a, b) ((a) > (b) -> (a) - (b) : 0)

/* Page is lease.Feeder. A Part is 0 or 1, and an allocation is that times the node's WEIGHT. */
typedef Page {
	unsigned epoch : 2, oldest : 2, minted : 2, primary : 1;
	unsigned share : 2, charge : 2, part : 1, highest : 1, raises : 1;
	unsigned gaps : 2, mostGaps : 2;
}

/* Node is lease.Holder. Its session's totals count from what the server knows to have been returned. */
typedef Node {
	unsigned given : 3, returned : 3, epoch : 2, expiry : 2, route : 2;
	unsigned server : 1, sessionEpoch : 2, carried : 2, from : 2, echo : 1;
	unsigned allocation : 1, taken : 1, covered : 2, pledged : 3;
	unsigned heirKept : 1, heirUntil : 3;
}

/* Record is a server's lease.Session and its allocator.pledge of one node. */
#define OLDER 0
#define PREVIOUS 1 /* the node has opened one session since */
#define CURRENT 2
typedef Record {
	unsigned session : 2, account : 2, held : 3;
	unsigned until : 3, epoch : 2, taken : 1, confirmed : 2;
}

/* Server is a lease.Ledger with its Host. */
typedef Server {
	Page page;
	byte pool[EPOCHS + 1];
	Record record[NODES];
	unsigned owed : 2, since : 2, covered : 2;
	/* Its recount is of the epoch counts. It is sealed once it has seen the close and seal has come. */
	unsigned counts : 2, count : 3, witnessed : 1, seal : 2;
	/* A stale server lacks a close that a majority has. Its last answered ping vouches until grace. */
	unsigned stale : 1, grace : 2;
}

/* Message is an ask, and then the grant that answers it. */
#define ASK 1
#define GRANT 2
typedef Message {
	unsigned kind : 2, node : 1, server : 1, age : 3;
	unsigned returned : 3, pledge : 3, taken : 1, allocation : 1, echo : 1, afterSeal : 1;
	unsigned lease : 2, cover : 2, lend : 1, served : 1, given : 3, oldest : 2, epoch : 2, raises : 1;
}

Page book;
Node node[NODES];
Server server[SERVERS];
#define PROMPT 0
#define LATE 1
Message message[1 + DELAYS];
unsigned restarts : 2, moves : 2;

/* The choices of the step that is under way. They are 0 between steps. */
byte n, s, k, choice;
hidden byte i, j, e, watts, owing, oldest, sum, keeping;

#define N node[n]
#define S server[s]
#define R server[s].record[n]
#define M message[k]
#define PRIMARY_OF(x) ((x) == 1 -> 0 : PRIMARY_AFTER)
#define HELD(x) (node[x].given - node[x].returned)
#define KEEPS(x) (S.record[x].account != 0 && S.record[x].account >= S.page.oldest)
#define PRIMARY (S.page.primary == s && S.counts == S.page.epoch)
#define MINT(page) (page.share + page.gaps)
#define NEEDS_COVER (GAP -> S.page.mostGaps > 0 : S.page.highest > 0)
#define SEALED (PRIMARY && S.witnessed && S.seal == 0)
#define COUNTING (PRIMARY && S.page.minted != S.page.epoch && !SEALED)
/* LEAST is the earliest epoch that a new cover may rest on. */
#define LEAST (BUG == COVER_FALLS_BACK -> S.page.oldest : MAX(S.page.oldest, S.since))
#define PLEDGED(x) (S.record[x].until >= (BUG == PLEDGE_SHORTER_THAN_COVER -> 1 : COVER) && \
	(S.record[x].epoch >= LEAST || BUG == PLEDGE_OUTLIVES_EPOCH))
#define LACKS(x) (BUG == IGNORES_TAKEN -> 0 : (KEEPS(x) -> LESS(S.record[x].taken, S.record[x].held) : S.record[x].taken))

/* Holder.keepable */
#define KEEPABLE(x, held) (node[x].heirUntil > 0 -> MIN(held, node[x].heirKept) : held)

/* ENTITLED is Holder.Entitlement, at the present instant. */
#define LEASED(x) (node[x].expiry > 0 -> HELD(x) : 0)
#define STANDING(x) (node[x].pledged > 0 -> MIN(MAX(KEEPABLE(x, LEASED(x)), node[x].taken), node[x].allocation) : node[x].allocation)
#define ENTITLED(x) (node[x].covered > 0 || BUG == BORROWS_WITHOUT_COVER -> MAX(LEASED(x), STANDING(x)) : STANDING(x))

inline clear(m) {
	m.kind = 0; m.node = 0; m.server = 0; m.age = 0;
	m.returned = 0; m.pledge = 0; m.taken = 0; m.allocation = 0; m.echo = 0; m.afterSeal = 0;
	m.lease = 0; m.cover = 0; m.lend = 0; m.served = 0; m.given = 0; m.oldest = 0; m.epoch = 0; m.raises = 0
}

/* when(condition, statements) is an if with no else. */
#define when(condition, statements) if :: condition -> statements :: else fi

/* ---- The node ---- */

/* abandon ends the node's session, as far as the records and a late message go. */
inline abandon(records) {
	for (j : 0 .. SERVERS - 1) {
		server[j].record[n].session = (server[j].record[n].session == CURRENT -> records : OLDER)
	}
#if DELAYS
	when(message[LATE].node == n && message[LATE].kind == ASK, clear(message[LATE]));
	when(message[LATE].node == n, message[LATE].served = 0; message[LATE].given = 0);
#endif
	N.echo = 0
}

/* Holder.move */
inline move(to, into) {
	printf("node %d moves to server %d in epoch %d\n", n, to, into);
	when(N.expiry == 0, N.given = N.returned; N.epoch = into);
	N.given = N.given - N.returned; N.returned = 0;
	N.server = to; N.sessionEpoch = into; N.carried = N.given; N.from = N.epoch;
	abandon(PREVIOUS)
}

/* Holder.lapse and Holder.take */
inline lapse() {
	if
	:: N.pledged == 0 -> N.taken = N.allocation
	:: else ->
		if
		:: N.expiry == 0 -> N.taken = MIN(MAX(N.taken, KEEPABLE(n, HELD(n))), N.allocation)
		:: N.expiry > 0 && N.covered > 0 && HELD(n) >= N.taken -> N.taken = 0
		:: else -> N.taken = MIN(N.taken, N.allocation)
		fi
	fi;
	if
	:: N.expiry == 0 ->
		N.returned = N.given - (BUG == LAPSE_RETURNS_ALL -> 0 : MIN(HELD(n), N.taken));
		when(N.epoch != N.sessionEpoch, move(N.server, N.sessionEpoch))
	:: else
	fi
}

/* Holder.Poll and Holder.pledge */
inline ask() {
	printf("node %d asks server %d\n", n, s);
	M.kind = ASK; M.node = n; M.server = s;
	M.returned = N.returned; M.pledge = N.pledged; M.taken = N.taken; M.allocation = N.allocation; M.echo = N.echo;
	M.afterSeal = SEALED
}

/* Holder.Receive and Holder.allot */
inline receive() {
	printf("node %d takes an answer of age %d: lease %d, cover %d, lend %d, given %d\n", n, M.age, M.lease, M.cover, M.lend, M.given);
	when(M.served, N.given = MAX(N.given, M.given); N.epoch = N.sessionEpoch; N.echo = WEIGHT(n));
	if
	:: M.age < M.lease ->
		N.covered = MAX(N.covered, LESS(M.cover, M.age));
		if
		:: M.epoch >= N.route ->
			when(!GAP && (M.allocation < N.allocation || M.raises), N.allocation = M.allocation);
			when(M.lend && WEIGHT(n), N.pledged = MAX(N.pledged, LESS(PLEDGE, M.age)))
		:: else
		fi
	:: else
	fi;
	when(N.epoch >= M.oldest && (N.expiry > 0 || N.epoch <= M.epoch), N.expiry = MAX(N.expiry, LESS(M.lease, M.age)));
	/* Holder.follow. A node with no lease or pledge believes an earlier epoch once its route is a term old, and here at once. */
	keeping = (N.pledged > 0 && BUG != GOES_BACK_WHILE_PLEDGED && (BUG != GOES_BACK_WITH_NO_ALLOCATION || N.allocation > 0));
	when(M.lease > 0 && (M.epoch > N.route || N.expiry == 0 && !keeping), N.route = M.epoch);
	when(M.lease > 0 && N.expiry == 0 && N.route != N.sessionEpoch, move(PRIMARY_OF(N.route), N.route));
	lapse()
}

/* NewHolder and newLender. The agent inherits its guard's Fallback, or after a reboot has nothing. */
inline restart(inherits) {
	printf("node %d restarts, inheriting: %d\n", n, inherits);
	if
	:: inherits -> N.taken = STANDING(n)
	:: else -> N.allocation = GAP; N.taken = 0; N.pledged = (BUG == RESTART_FORGETS_PLEDGE -> 0 : PLEDGE * WEIGHT(n))
	fi;
	N.given = 0; N.returned = 0; N.carried = 0; N.expiry = 0; N.covered = 0;
	N.epoch = 0; N.from = 0; N.sessionEpoch = 0; N.server = 0; N.route = 0;
	N.heirKept = N.taken; N.heirUntil = (BUG == HEIR_KEEPS_ALL -> 0 : N.pledged);
	abandon(OLDER);
#if DELAYS
	when(message[LATE].node == n, clear(message[LATE]));
#endif
	lapse()
}

/* ---- The server ---- */

/* Ledger.beyond sets watts to what may leave an epoch's pool, if the pools are to keep some. */
inline beyond(which, keep) {
	sum = 0;
	for (j : 1 .. EPOCHS) {
		when(j >= S.since, sum = sum + S.pool[j])
	}
	watts = (which < S.since -> S.pool[which] : MIN(S.pool[which], LESS(sum, keep)))
}

/* Ledger.burn */
inline burn() {
	if
	:: PRIMARY && S.count > MINT(S.page) ->
		beyond(S.counts, (BUG == BURNS_RESERVE -> 0 : S.owed));
		watts = MIN(watts, S.count - MINT(S.page));
		S.pool[S.counts] = S.pool[S.counts] - watts; S.count = S.count - watts
	:: else
	fi
}

/* Ledger.drain sets owing to what it takes out of the pools of the epochs before the latest. */
inline drain(keep) {
	owing = 0;
	for (e : 1 .. EPOCHS) {
		when(e < S.page.epoch, beyond(e, keep); owing = owing + watts; S.pool[e] = S.pool[e] - watts)
	}
}

/* Ledger.inherit */
inline inherit() {
	S.pool[S.counts] = S.pool[S.counts] + owing; S.count = S.count + owing;
	burn()
}

/* Ledger.gather */
inline gather() {
	when(COUNTING, drain(0); inherit())
}

/* Ledger.Take, Host.Serve, node.takePledge and Host.allot. The answer's lease is for so many ticks, if it may be. */
inline serve(ticks, lends) {
#if DELAYS
	/* An ask that has been overtaken will be ignored. */
	when(k == PROMPT && message[LATE].kind == ASK && message[LATE].node == n && message[LATE].server == s, clear(message[LATE]));
#endif
	if /* Ledger.leave */
	:: R.session != CURRENT && R.account != 0 ->
		keeping = (BUG == LEAVING_FREES_TAKEN -> N.carried : MAX(N.carried, M.taken));
		when(R.session == PREVIOUS, S.pool[R.account] = S.pool[R.account] + LESS(R.held, keeping));
		R.session = OLDER; R.account = 0; R.held = 0;
		gather()
	:: else
	fi;
	if /* Ledger.open */
	:: N.server == s && R.session != CURRENT && N.sessionEpoch >= S.page.minted && N.sessionEpoch <= S.page.epoch && N.from <= N.sessionEpoch &&
	   (N.from == N.sessionEpoch || N.carried == 0 || COUNTING && N.sessionEpoch == S.counts && N.from >= S.page.minted) ->
		when(N.from < N.sessionEpoch, S.count = S.count + N.carried);
		R.session = CURRENT; R.account = N.sessionEpoch; R.held = N.carried
	:: else
	fi;
	if
	:: R.session == CURRENT ->
		assert(M.returned <= R.held); /* or the model's counting is wrong */
		S.pool[R.account] = S.pool[R.account] + M.returned; R.held = R.held - M.returned;
		N.given = N.given - M.returned; N.returned = N.returned - M.returned;
#if DELAYS
		when(k == PROMPT && message[LATE].node == n, message[LATE].given = LESS(message[LATE].given, M.returned));
#endif
		when(R.account == S.counts, burn());
		if
		:: M.echo && WEIGHT(n) ->
			R.until = (BUG == PLEDGE_DATED_ON_ARRIVAL -> M.pledge : LESS(M.pledge, M.age)); R.epoch = R.account; R.taken = M.taken;
			when(R.account == S.page.epoch && M.allocation <= S.page.part && (M.afterSeal || BUG == CONFIRMS_BEFORE_SEAL), R.confirmed = R.account)
		:: else
		fi;
		M.served = 1; M.given = R.held
	:: else
	fi;

	M.kind = GRANT; M.returned = 0; M.pledge = 0; M.taken = 0; M.echo = 0; M.afterSeal = 0;
	M.lease = (S.stale -> MIN(ticks, S.grace) : ticks); M.lend = lends;
	M.oldest = S.page.oldest; M.epoch = S.page.epoch; M.allocation = S.page.part * WEIGHT(n); M.raises = S.page.raises;
	/* Its own cover, or one that it has heard of. */
	for (j : 0 .. SERVERS - 1) {
		when(server[j].since >= S.page.oldest || BUG == COVER_OUTLIVES_EPOCH, M.cover = MAX(M.cover, server[j].covered))
	}
	M.cover = (!NEEDS_COVER -> M.lease : MIN(M.cover, M.lease))
}

/* feeder.callNodes sets owing to what a cover needs, and oldest to the earliest epoch of the pledges that it counts. */
inline callNodes() {
	owing = (BUG == OWES_NO_GAP -> 0 : LESS(S.page.mostGaps, PLEDGED(0))); oldest = S.page.epoch;
	for (i : 0 .. NODES - 1) {
		if
		:: PLEDGED(i) -> owing = owing + LACKS(i); oldest = MIN(oldest, MAX(S.record[i].epoch, LEAST))
		:: !PLEDGED(i) && !GAP && BUG != RESERVES_NOTHING_FOR_SILENT ->
			owing = owing + WEIGHT(i) * (S.record[i].confirmed == S.page.epoch -> S.page.part : S.page.highest)
		:: else
		fi
	}
}

/* feeder.renewCover, Ledger.Cover and Ledger.Repay. To save up for a cover is only to give nothing. */
inline renewCover() {
	printf("server %d tries to cover\n", s);
	callNodes();
	sum = 0;
	for (e : 1 .. EPOCHS) {
		when(owing > 0 && e >= LEAST && S.pool[e] > 0, sum = sum + S.pool[e]; oldest = MIN(oldest, e))
	}
	if
	:: sum >= owing ->
		S.owed = owing; S.since = oldest; S.covered = COVER;
		for (i : 0 .. NODES - 1) {
			if
			:: PLEDGED(i) && KEEPS(i) ->
				e = S.record[i].account; watts = LACKS(i); watts = MIN(MIN(watts, S.owed), S.pool[e]);
				S.owed = S.owed - watts; S.pool[e] = S.pool[e] - watts; S.record[i].held = S.record[i].held + watts
			:: else
			fi
		}
	:: else -> when(BUG == SAVE_DROPS_RUNNING_COVER, S.owed = 0)
	fi
}

/* Ledger.Follow */
inline follow() {
	printf("server %d reads the Book\n", s);
	S.page.epoch = book.epoch; S.page.oldest = book.oldest; S.page.minted = book.minted; S.page.primary = book.primary;
	S.page.share = book.share; S.page.part = book.part; S.page.highest = book.highest; S.page.raises = book.raises;
	S.page.gaps = book.gaps; S.page.mostGaps = book.mostGaps;
	S.stale = 0; S.grace = 0;
	for (e : 1 .. EPOCHS) {
		when(e < book.minted, S.pool[e] = 0)
	}
	for (i : 0 .. NODES - 1) {
		when(S.record[i].account < book.minted, S.record[i].session = OLDER; S.record[i].account = 0; S.record[i].held = 0)
	}
	when(book.primary == s && S.counts != book.epoch, S.counts = book.epoch; S.count = 0; S.witnessed = 0; S.seal = 0);
	when(PRIMARY && book.minted == book.epoch, S.pool[S.counts] = S.pool[S.counts] + MINT(book) - S.count; S.count = MINT(book));
	gather()
}

#define BEHIND (S.page.epoch != book.epoch || S.page.oldest != book.oldest || S.page.minted != book.minted)

/* ---- The Book ---- */

/* Book.Apply of an Open, and Book.openAllocations */
inline open(newShare, newPart) {
	printf("a recount opens with share %d and Part %d\n", newShare, newPart);
	book.epoch++; book.primary = PRIMARY_AFTER; book.share = newShare; book.charge = MAX(book.charge, newShare);
	book.gaps = choice; book.mostGaps = (BUG == FORGETS_EARLIER_GAPS -> choice : MAX(book.mostGaps, choice));
	book.part = newPart; book.highest = MAX(book.highest, newPart); book.raises = (BUG == RAISES_AT_OPEN)
}

/* feeder.confirm, Book.Apply of a Done, and Book.settleAllocations */
inline done() {
	printf("the recount is done\n");
	sum = 0; /* the weight that is away */
	for (i : 0 .. NODES - 1) {
		when(S.record[i].confirmed != book.epoch && BUG != NO_CHARGE_FOR_UNCONFIRMED, sum = sum + WEIGHT(i))
	}
	when(sum == 0, book.highest = book.part);
	watts = (GAP -> 0 : book.part * (LENDERS - sum) + book.highest * sum);
	book.mostGaps = book.gaps;
	book.minted = book.epoch; book.charge = MAX(book.share, MIN(watts, book.charge)); book.raises = (watts <= book.charge)
}

/* ---- Time ---- */

inline tick() {
	printf("a tick passes\n");
	for (n : 0 .. NODES - 1) {
		N.expiry = LESS(N.expiry, 1); N.covered = LESS(N.covered, 1); N.pledged = LESS(N.pledged, 1);
		N.heirUntil = LESS(N.heirUntil, 1); N.heirKept = (N.heirUntil > 0 && N.heirKept);
		lapse();
		for (s : 0 .. SERVERS - 1) {
			R.until = LESS(R.until, 1)
		}
	}
	for (s : 0 .. SERVERS - 1) {
		S.covered = LESS(S.covered, 1); S.seal = LESS(S.seal, 1); S.grace = LESS(S.grace, 1);
		when(S.covered == 0, S.owed = 0; S.since = 0) /* Ledger.Save */
	}
#if DELAYS
	when(message[LATE].kind != 0 && message[LATE].age < PLEDGE, message[LATE].age++)
#endif
}

/* finish checks the cap. It also forgets what no later step can read, so that equal states look equal. */
inline finish() {
	printf("    the nodes may draw %d and %d, of %d\n", ENTITLED(0), ENTITLED(1), book.charge);
	sum = ENTITLED(0) + ENTITLED(1);
	assert(sum <= book.charge + GAP);
	for (n : 0 .. NODES - 1) {
		sum = 0; /* servers that may yet read what the node carried */
		for (s : 0 .. SERVERS - 1) {
			when(R.until < (BUG == PLEDGE_SHORTER_THAN_COVER -> 1 : COVER) || R.epoch < S.page.oldest && BUG != PLEDGE_OUTLIVES_EPOCH, R.until = 0; R.epoch = 0; R.taken = 0);
			when(R.confirmed != S.page.epoch || S.page.part == S.page.highest || !WEIGHT(n), R.confirmed = 0);
			when(R.held == 0 && (R.session == OLDER || R.session == PREVIOUS && !WEIGHT(n)), R.session = OLDER; R.account = 0);
			when(R.session == PREVIOUS || N.server == s && R.session != CURRENT, sum++)
		}
		when(sum == 0, N.carried = 0);
		when(N.carried == 0 && N.from < N.sessionEpoch, N.from = N.sessionEpoch)
	}
	clear(message[PROMPT]);
	n = 0; s = 0; k = 0; choice = 0
}

inline pickNode() {
	if :: n = 0 :: n = 1 fi
}

inline pickServer() {
	if :: s = 0 :: SERVERS > 1 -> s = 1 fi
}

/* What becomes of an ask. */
#define UNHEARD 0   /* the answer is lost */
#define UNVOUCHED 1 /* the server has no majority */
#define RESTING 2   /* the answer asks for no pledge */
#define LENDING 3

/* The site starts with the first epoch minted, and each node on its allocation in a session that holds nothing. */
inline begin() {
	book.epoch = 1; book.oldest = 1; book.minted = 1; book.share = SHARE; book.charge = SHARE;
	book.gaps = GAP; book.mostGaps = GAP;
	book.part = FIRST_PART; book.highest = FIRST_PART; book.raises = 1;
	for (s : 0 .. SERVERS - 1) {
		follow()
	}
	s = 0;
	for (n : 0 .. NODES - 1) {
		N.epoch = 1; N.sessionEpoch = 1; N.route = 1; N.allocation = FIRST_PART * WEIGHT(n); N.taken = N.allocation; N.echo = WEIGHT(n);
		R.session = CURRENT; R.account = 1
	}
}

active proctype site() {
	d_step { begin(); finish() }
	do
	:: atomic {
		if
		:: d_step { tick(); skip } /* no d_step may end with a loop */

		/* A node asks any server, and is answered at once or not at all. Or the late ask arrives. */
		:: if
		   :: pickNode(); pickServer(); d_step { ask() }
#if DELAYS
		   :: d_step { message[LATE].kind == ASK -> k = LATE; n = M.node; s = M.server }
#endif
		   fi;
		   if
		   :: k == PROMPT -> choice = UNHEARD
		   :: N.server == s -> choice = UNVOUCHED
		   :: WEIGHT(n) -> choice = RESTING
		   :: choice = LENDING
		   fi;
		   d_step {
			serve((choice >= RESTING -> TERM : 0), (choice == LENDING));
			when(k == PROMPT && choice != UNHEARD, receive())
		   }
#if DELAYS
		:: message[LATE].kind == 0 -> pickNode(); pickServer(); d_step { k = LATE; ask() }
		:: d_step { message[LATE].kind == GRANT -> k = LATE; n = M.node; receive(); clear(M) }
		:: d_step { message[LATE].kind != 0 -> clear(message[LATE]) }
#endif

		:: pickNode();
		   if
		   /* Holder.Return */
		   :: d_step { N.expiry > 0 && HELD(n) > N.taken -> printf("node %d hands back a watt\n", n); N.returned++; lapse() }
		   /* Holder.follow, to the primary of the epoch that it has heard of, or to any other session */
		   :: d_step { N.route != N.sessionEpoch -> move(PRIMARY_OF(N.route), N.route); lapse() }
		   :: moves < MOVES -> pickServer(); d_step { moves++; move(s, N.epoch); lapse() }
		   :: restarts < RESTARTS && WEIGHT(n) -> if :: choice = 0 :: choice = 1 fi; d_step { restarts++; restart(choice) }
		   /* Ledger.Give. The node learns of it from its next answer. */
		   :: pickServer();
		      d_step {
			if
			:: R.session == CURRENT && KEEPS(n) ->
				beyond(R.account, S.owed);
				when(watts > 0, printf("server %d gives node %d a watt\n", s, n); S.pool[R.account]--; R.held++)
			:: else
			fi
		      }
		   fi

		:: d_step { book.epoch < EPOCHS && ((OPENS) & SAME) -> open(SHARE, 1) }
		/* The leader may propose any Gaps. */
		:: GAP && book.epoch < EPOCHS -> if :: choice = 1 :: choice = 2 fi; d_step { open(SHARE, 1) }
		:: d_step { book.epoch < EPOCHS && ((OPENS) & CUT) -> open(SHARE - 1, 0) }

		:: pickServer();
		   if
		   :: d_step { when(NEEDS_COVER, renewCover()); skip }
		   :: d_step { BEHIND -> follow() }
		   /* Ledger.Recount: the primary may lose patience at any time. */
		   :: d_step { PRIMARY && S.counts == book.epoch && book.oldest < book.epoch -> printf("the recount closes\n"); book.oldest = book.epoch }
		   :: d_step {
			PRIMARY && S.page.oldest == S.counts && S.page.minted != S.counts && !S.witnessed ->
			printf("a majority has the close\n");
			S.witnessed = 1; S.seal = (BUG == MINTS_BEFORE_SEAL -> 0 : TERM);
			for (i : 0 .. SERVERS - 1) {
				when(server[i].page.oldest < S.counts && !server[i].stale, server[i].stale = 1; server[i].grace = TERM)
			}
			skip
		      }
		   :: d_step { SEALED && S.count <= MINT(S.page) && S.counts == book.epoch && book.minted != book.epoch -> done() }
#if SERVERS > 1
		   /* Ledger.Bequeath and Ledger.Inherit. A bequest that comes at the wrong time is lost. */
		   :: d_step {
			!PRIMARY && S.page.minted != S.page.epoch ->
			printf("server %d bequeaths\n", s);
			drain((BUG == BEQUEATHS_RESERVE -> 0 : S.owed));
			oldest = S.page.epoch; s = 1 - s;
			when(COUNTING && S.counts == oldest, inherit())
		      }
#endif
		   fi
		fi;
		d_step { finish() }
	}
	od
}

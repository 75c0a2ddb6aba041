# Four proofs stood, and eighteen did not

A known issue becomes a [limit](../docs/reference/known-issues.md#limits) only once somebody else has tried to refute its proof. An independent checker (a model) tried 22, by reasoning alone. None of the designs below was built or measured, so each is a lead and no more. Where this entry and an earlier one disagree on whether a fix exists, this one is the later word.

A proof falls if some design would mend the row as it is worded, and still keep many jobs fast under the five promises. A cost, a step for the operator or a break with old scripts is no impossibility. A design does not count if it only takes away what the user asked for, or leaves the site idle.

Most of the proofs that fell have one flaw. They show that two histories look alike to today's protocol, and take it that no other protocol could ask for more.

## The proofs that stood

| row and proof | what was tried |
|---|---|
| [An old `ca.pem` vouches for any website](credentials.md#the-limits-that-are-left-with-their-proofs) | A new key, with the old one destroyed, stops later thefts but not a copy that exists. A revocation list is no help, since the imported file names none, and its dates cannot be changed. Only the browser's owner can end it. |
| [A frozen machine's task runs beside the next attempt](containment-by-cgroups.md#two-limits-with-their-proofs) | A watchdog, or a check of the clock on waking, comes after a write that was already on its way. Waiting for a fence is safe, but it is what a job without `--requeue-after` does, and the option asks not to wait. |
| [A first shared pause, with no ballast](limits-of-three-u.md#6-a-first-shared-pause-with-no-ballast) | Staggered starts would mend the test's own jobs, and a hook can stagger checkpoints, but nothing foretells a stall of shared storage. Other jobs' work could fill the pause, but the queue may be empty. A filler is ballast. What is left is to run few jobs, or all of them slowly. |
| [Ballast holds the place of a large job that waits](limits-of-three-u.md#2-ballast-for-a-job-that-cannot-start) | Slowing the other jobs once the large one waits fails where they end just as it arrives. Backfill needs small jobs, and preemption needs the long jobs' consent. So the site burns or breaks the promise. The proof says that its section 1 rules out slowing every site in case, which it does not. The aim of keeping many jobs fast does. |

## Old disks

The three proofs assume that only the controllers' disks can bear witness. The nodes have disks too.

| row | a design that would mend it | its cost |
|---|---|---|
| [Removed controllers come back from images](bugs/second-clusters-and-lost-history.md) | A removal is complete only once most nodes have stored the new membership. Controllers that all start cold serve nothing until most nodes have said that they know of no later one. The two majorities meet. | A cold start waits for half of the nodes, or for the operator. |
| [A revoked token runs `trust-disk`](bugs/revoked-first-token-trusted-a-disk.md) | While any controller is silent, `trust-disk` takes only a token from `splay recover-token`, which needs the key. The proof rests on the manual's procedure, which can change. | The operator needs the key at hand. |
| [One of three is dead and another restarts](bugs/one-dead-and-one-restarted.md) | The nodes store which controllers hold every committed entry, and a leader commits without one of those only after most nodes have struck it off. The survivor then learns from the nodes that its own log is whole. A counter in a TPM would also tell a restart from an image. | A round to the nodes whenever a controller falls behind. |

## Silent nodes and failed accelerators

These proofs are in [the entry on silent nodes](silent-nodes.md#what-i-thought-no-design-could-mend).

| row | a design that would mend it | its cost |
|---|---|---|
| A cut is said to be in force before a card is seen to ignore it. | The answer waits until each card has been seen held at its new limit, and a resting card is loaded with ballast to show it. A card that has shown nothing counts at its peak. The proof only shows that the answer cannot come before the reading. | Every cut is confirmed a second or a cycle later. |
| The agent, guard and backstop die together, and no unit runs `splay floor`. | The agent arms a transient unit itself, as it does for a task's reaper. A node with no service manager borrows nothing, so the limits that it keeps are within its allocation. | Such a node runs at the speed of an equal cap. |
| A card that has just failed counts as sound. | The proof covers one message's delay, and the row says a second. [A trial](bugs/start-beside-failed-cards.md) reached 0.4 s and passed the row's test. Report a doubtful card at once, and let that hold starts but cause no preemption. For what is left, requeue the newest job when the news comes. | Starts pause for passing errors. |
| A restart forgets that failed cards are at their floors. | The guard outlives the agent, keeps the devices open, and hands its record to the next one. [The proof](bugs/floored-cards-forgotten-at-restart.md) grants that a running guard sees a reset. | A hand-over between releases. A reboot or a dead guard still loses the record. |

## Credentials and restores

The first three proofs are in [the entry on credentials](credentials.md#the-limits-that-are-left-with-their-proofs).

| row | a design that would mend it | its cost |
|---|---|---|
| A restore with no wiring misses a silent node. | `splay cap confirm` refuses until it is given a wiring, or a bound on the watts of nodes that are newer than the backup. The proof shows that a word from outside is needed, and splay can insist on one. | One more step in a restore. |
| An `enrol` token can pose as a listed node. | The machine makes a key of its own. The wiring lists its fingerprint, or the operator approves it before the node gets watts or jobs. The proof assumes that the token is the machine's only secret. | The fingerprints must be gathered. |
| A plain call is held up on the way. | Take no change without a ticket, a deadline or the version that it expects. The proof itself says that this is a choice. | Scripts that use `curl` must change. |
| [Nodes of two clusters with no era pass for each other.](bugs/credentials-across-foundings.md) | An upgraded agent enrols at every start. Give it a certificate with a random name that its record stores, and ask for that name. The proof assumes that only the era can part them. | A stored field, and a node's logs wait for its first enrolment. |

## Containing tasks

| row | a design that would mend it | its cost |
|---|---|---|
| [Workers outlive their supervisor, warden and agent.](containment-by-cgroups.md#two-limits-with-their-proofs) | A PID namespace where the agent is root or has user namespaces, and `PTRACE_O_EXITKILL` elsewhere. The proof lists both, and sets them aside for their costs. | Jobs lose the host's process ids, or their debuggers. |

## The swing

The numbers are those of [the proofs' sections](limits-of-three-u.md).

| row | a design that would mend it | its cost |
|---|---|---|
| 1. Work ends with nothing queued. | Hold the fall with ballast, and let it down by the budget. The proof grants this where a few jobs are left, as in the row's test. With none left, its own claim is "or burn for ever", and no promise bounds the energy. | Energy, without bound on an empty site. |
| 2. Ballast burns for jobs that wait for a quota. | Let those jobs run over the quota, as preemptible work, in place of the ballast. The entry itself calls this row unproven. | A quota becomes soft while ballast would burn. |
| 3. The first jobs swing little. | Start them one at a time and raise them by 3 σ a minute, which serves any σ over 100 W. The row's test has 200 W. For less, keep a standing draw that new jobs take over: the proof assumes that an empty site idles. | 0.09 of the goodput over five minutes, [as tried](swings-that-stay-open.md), or energy. |
| 4. A large newcomer is slow beside a small job. | A job states its swing, as the proof grants, or splay remembers it from the last run. Also, the twins do not look alike until all 64 limits pass 900 W: raising one card's limit shows the exchange for under 2 kW. | A field of the job, which must be checked against its draw. |
| 5. Jobs dip while they compute. | Tell the exchange by the interconnect's counters, by the hook, or by a stated swing. The proof assumes that only the draw is seen. | Another source of readings. |
| 7. A fall that ballast holds passes the 3 U that is left. | Come down by that 3 U. The proof adds a bound on the time, which no promise asks for, and it has no argument for the dips. | Hours of ballast. |

## Three later proofs

Another independent tester (a model) tried three more, by the same standard and by reasoning alone. One stood.

**[A plan from logs alone cannot be within 10%](planning.md#why-logs-alone-cannot-give-a-narrow-range). This stands.**

| attempt | why it fails |
|---|---|
| Guess the curve from how much a job draws, or from its rhythm. | The proof's two sites have the same draws and rhythms. A guess narrows the range by being wrong for one of them. |
| Count on many jobs' curves averaging out. | All of a site's jobs can be of one kind, as in a sweep. |
| Use the moments when a card met its own limit, or grew hot. | Logs need have none, and a card at its peak shows only the top of its curve. |
| Count on the nodes' base to dilute the difference. | With its base, `small.json` still fits 296 or 184. |
| Read the memory's activity. | It might help with logs that have it. But the logs were written before splay came, and to refuse those with power alone takes away what was asked for. The row now names such logs. |
| Set a limit for a moment, or ask for the curve. | Those are `--trial` and `--measured`. |

The other two prove less than their rows say, so those stay open.

| row | a design that would mend it | its cost |
|---|---|---|
| [A cut is said to be in force beside resting cards that ignore it.](cuts-wait-for-readings.md) | The proof holds where no load may be run. But ballast is allowed by default, and the filler's ceiling of nine tenths of the limit is splay's own choice. A probe could set a resting card to its floor, and load it to a little over that, within its grant. | A second way to run the filler. Sites with no ballast would keep the row. |
| [Failed cards count at their peaks once the agent and the guard have ended.](bugs/floored-cards-forgotten-at-restart.md) | The proof holds once every process has died, but the row includes a plain stop and start. A third process, in a unit of its own, could hold only the failed cards open. The proof sets that aside because it hinders a reset. | The operator stops one more unit before a reset. |

## What became of the designs

The designs for silent nodes and failed accelerators were built or measured. One ended its row, two narrowed theirs, and one cost more than its bug. [The swing's](price-of-each-open-swing.md) have an entry of their own.

The row on two clusters with no era ended more cheaply than its design. A node's record already has the hash of the secret that it enrolled with, so its certificate names a number that follows from that, and nothing new is stored.

[Three designs for containing tasks](dead-mans-switch.md) were built. The one that costs jobs nothing was kept, and narrows its row to the newest process groups.

The other designs for old disks and credentials are not built, and their rows stay open.

- Three would each break a procedure that the last release documents, in the emergency that it is for: `splay cap confirm` after a restore, `trust-disk` with `operator.token`, and a cut with `curl`. Each of those bugs needs a second fault or a thief, and every such site would meet the break.
- A key or an approval for each machine ends its row only if every site must use it, and then no documented installation works.
- The commit "Try taking no job until most nodes have been heard since a start" has the half of the first design that keeps a second cluster from taking jobs, in 40 lines. It broke none of 28 tests of restarts and restores on real processes. But it cannot tell that cluster from a true one whose controller restarts while most agents are down, as in any maintenance, and the last release takes jobs then. That is far commoner than removed controllers that return together from images, so it was taken out.
- Nodes that witness which disks are whole would be a second protocol of consensus. That row is a wait and no wrong answer, and five controllers avoid it, so nobody has built it.

## Six proofs from compatibility

[A later entry](limits-of-compatibility.md) argues that six rows cannot be mended unless something that works in 064e19d is refused. Another independent checker (a model) tried those proofs, by reasoning alone. **None of the six rows is a limit**: each proof itself names a design that mends its row, and sets it aside for its cost. The narrower claim, that some break is needed, mostly stood.

| row | a design that mends it, with a break | what was tried without a break | the narrower claim |
|---|---|---|---|
| A restore misses a silent newer node. | The confirmation requires a wiring, or a bound on the newer nodes. | Older nodes could store the latest enrolments, but all of them may be silent. A wait has no length that is enough. A backup could carry an allowance of new nodes, but enrolments beyond it must be refused. | It stands. |
| A plain call is held up. | Every change needs a ticket. | A redirect that carries a ticket fails, since the manual's `curl` follows none. A proxy answers a ping itself. | It stands for the proxy alone. The proof is silent on the row's other half, a connection that was used before. There the controller could send a ping of HTTP/2, or an interim answer of HTTP/1.1, and wait until that is acknowledged. A caller's reset would arrive first. That costs a round trip. |
| A stolen `enrol` token poses as a node. | Each machine has a key that the wiring lists, or is approved. | The name need not resolve to the machine, so its address proves nothing. A token that serves once would still serve the thief first. A card's attestation shows that it is real, and not that it is the site's. | It stands. But a key that the machine makes never travels, so it could not be stolen with the token. |
| A revoked token runs `trust-disk`. | It takes only a token from `splay recover-token`. | A revocation that waits for every controller fails while one is down. Nodes could witness it, but none may be running. | It stands. |
| Removed controllers return from images. | Controllers serve only while most nodes know of no later membership. | A removed controller could erase itself, but not its image. A membership that expires would stop a true cluster after a long power cut. | It stands. |
| A new process group outlives its keepers. | seccomp, or `PTRACE_O_EXITKILL`. | More keepers can be killed together as well. A filter that fails `setsid` breaks torchrun. A limit on processor time that the supervisor keeps raising would miss a sleeping process, and would kill healthy ones when the supervisor stalls. | It stands for the newest groups, as far as its list is complete. The proof is silent on groups past the bound, whose pipes further processes could hold. |

The designs for those two halves are not built. Witnesses on the nodes would also narrow the first, fourth and fifth rows to sites where no such node answers, and would break nothing if their silence were ignored.

## A U of 0, and the first job

An independent tester (a model) challenged both proofs.

**A U of 0 stands.** A swinging job of splay's own is ballast, to list an ended job as running is false, and nothing foretells an end. It does not cover [a faint job](bugs/ballast-beside-a-faint-job.md).

**The first job's rise stands, with one more assumption.** No wide job need come, ballast lit first moves the draw while U is 0, and nothing tells which job to refuse. But by reasoning alone, a scheduler could hold a started job at its barrier and raise ballast by 3 U a minute. The proof now assumes that a held job does not count as running.

## Three second proofs of the swing

Another independent checker (a model) tried [these](limits-of-three-u.md#second-proofs), by reasoning alone.

**Ballast for jobs that wait for a quota stands.** Work over the quota takes away what the operator asked for. That user's queued jobs could take turns with the running one, but need draw no more than it does. Nothing foretells the others' ends, so to spread them is to slow every site. To let the fall through breaks the promise. The proof shows that some ballast must burn, and not that splay burns the least.

The other two prove less than their four rows say, so those stay open.

| row | what the proof leaves out |
|---|---|
| Work ends with nothing queued. | It holds where almost no job is left. The row's test leaves 20 jobs, and ballast could hold that fall. |
| A fall that ballast holds passes the 3 U that is left. | The proof grants that three of the test's five cases are no limit. |
| The first jobs swing little. | It holds for swings under 100 W. A slow ramp would serve the test's 200 W. |
| A large newcomer is slow beside a few small jobs. | The twins show that a site must have this row or the last, and not that it must have this one. A job could also state a swing that an earlier run has shown, and then only first runs would be slow. |

## Two limits about silent nodes

An independent tester (a model) could not refute that a protected job must be slowed where its rack has no room for its peak beside a silent node's. Its measurements agreed with the proof.

It found the other row wider than its proof. A hung machine cannot floor its cards, but where only splay's processes freeze, a watcher in a unit of its own could. So that row is an open bug.

## A lone controller's clock, and a second logger

An independent checker (a model) tried two more, by reasoning alone. **Neither stood**, so both rows are among the wrong answers again. The clock's first two designs [have since been built](site-clock.md#a-lone-controllers-boot-clock-and-a-late-step).

**[A lone controller that restarts with a fast clock](site-clock.md#the-limit-with-its-proof).** The proof is right for a machine that has rebooted, has no other source of time, and never hears a node that remembers. The row and its test are wider.

| what the proof leaves out | a design that would mend it | its cost |
|---|---|---|
| A controller also has its machine's boot clock, and the row includes a restart of the process alone. | Store the site clock beside the boot's id and clock. One second and two hours then differ. The entry's own table of options calls that exact. | One more file. It does nothing after a reboot. |
| The row includes nodes that call late. In its test they call after 35 s, and the skipped curtailment is still half an hour away. | Move the dates when the first node that remembers calls. The proof takes the choice to be final once the wait is over. | Each date must say which clock it was given by. |
| Keeping the curtailment is a delay, where skipping it passes a limit. | While no second opinion has come, keep an order that is still to come by both clocks, as is done for one that held. | A site can be curtailed needlessly after a long power cut, until the operator ends that. |

**[A second slow logger among cards that all draw alike](bugs/logs-that-allow-two-readings.md#the-limit-that-is-left).** It is true that no rule can tell the two sets of files apart. But the row is that `splay analyze` then gives a wrong count, and it need not choose. It can refuse both sets until the user gives `--node` or `--separate`, as it does for other files that allow two readings. That costs one flag to the honest owner of such logs, and a step for the operator is no impossibility.

**The row on a frozen machine now names `--spares` too, and it stands**, since the manual says that such a job starts again by itself after a silence. A flag that only kept spare nodes, and waited for a fence, would not have the fault.

# A search for passed limits

**Problem.** The other searches compare grants with the caps in the replicated state. They passed while independent testers (models) took racks, curtailments and restored sites over their limits, because those faults were in the sums that the searches believed. They also had no node that changed its mode or its name, and no restore.

**Decision.** `TestLimitSearch` runs six machines in three racks on two sources, for 40 simulated seconds a seed. An operator cuts caps, racks, sources and the outage cap, and orders curtailments. Machines lose a card, fall silent, and are stopped, revoked, locked out, put in the shadow, moved and enrolled afresh. Leaders die, all the controllers stop, and old backups are restored.

Every answer of "in force" becomes a promise, until the operator asks for more. So does a curtailment that is taken with no shortfall, for its time, and "met" is judged as it is said. Every 20 ms the simulated cards' draw is added up beneath each promise, after the worst loss of a source, by the test's own table of who supplies whom.

| question | chosen | rejected |
|---|---|---|
| Whose answers are judged? | Those of the real API servers, in a `synctest` bubble that keeps step with the simulator. | A copy of their conditions in the test. Several of the faults were in those conditions. |
| How does a seed replay, with goroutines? | Each actor owns a few nanoseconds of every millisecond, and acts only then. | A queue that the test's main loop serves. A bubble's clock stands still while a goroutine waits for a mutex, and the servers hold one across a step. |
| What is a failed card forgiven? | Its excess, in a promise from before the cluster knew of it, until there have been five calm seconds. It stays forgiven if the limit has no room for it. | Forgiving it always, which hides a rack that forgets it. |

The rejected designs were ruled out by reasoning, and not built.

**What went wrong on the way.**

- With every deed drawn at random, 400 seeds found no fault of a restore on 18f9e967. That takes a backup, a change, a silence and a cut, in that order and on a busy site. A quarter of the seeds now begin so, and most cuts are drawn near the present draw.
- A card was first raised to its peak behind the guard's back, and lost in the same instant. That broke a cap, but no program could have known of it. The card now keeps its limit, or the next guard finds it lost at its peak.
- The plant gives all of a job's cards the draw of the slowest, so a stuck card drew nothing extra. The search counts such a card at its limit.

**On 18f9e967**, with only the simulator's new hooks added, 22 of the first 200 seeds fail. Among its failures are floors that rise past a limit, failed cards that a named limit forgets, curtailments that are taken and missed (seeds 33, 138 and 195), and restores that trust their backups (28, 36, 44 and 52). Three of those kinds are planted in `test/faults/testdata/planted`. For the curtailments, a stopped node of another scheduler was made to count as idle. The search had not caught that after some minutes, so it is not planted.

**It found two more** in the code that had mended those: [a cut beside a failed card and a silent node](bugs/a-cut-forgot-a-failed-card-beside-a-silent-node.md), and [a floor that rose during a restore](bugs/a-floor-rose-during-a-restore.md).

**What it leaves out.** The test plays the daemon around each agent, so a fault in `agentd` does not show. It has no surge rating, meter, seal, protected job, prolog, card that ignores its limit or forced confirmation. It judges no job's speed. A seed takes about a third of a second of one processor.

# A cut waits until computing cards read within their limits

**Problem.** A node handed watts back once its cards had had time to obey, and found a deaf card out about 0.4 s later, or 1.4 s with a sensor that averages over a second. A recount could end in between, and `splay cap set` then said that a cap was in force which the draw passed.

**Wrong guess.** [An earlier entry](bugs/cut-with-no-room-for-failed-cards.md) took it that waiting for the readings would delay every cut. A recount already waits half a second for old leases to end, and most sensors have shown the new limit by then.

**Options.** Each was built, and simulated on 180 nodes of eight 700 W cards whose jobs have periods of 1 to 10 s. There were six cuts, of 5 to 34%. The figures are the seconds until the quickest and the slowest was in force. The promise is 2 s.

| cards | no wait | computing cards are seen | resting cards too count at their peaks until they compute |
|---|---|---|---|
| ideal | 0.9 to 1.0 | 1.0 | 0.9 to 2.1 |
| rough | 1.0 | 1.0 | 1.0 to 2.0 |
| rough, under a rating | 1.0 | 1.0 | 1.0 to 1.9 |
| sensors that average over 1 s | 1.0 | 1.0 to 1.3 | 1.0 to 1.5 |
| sensors that are said to lag by 0.5 s, on four feeders | 1.0 | 1.0 | 1.2 to over 8 |

The second is chosen. It moves goodput by 0.0014 at most. The third breaks the promise on a healthy site, and a checkpoint or a stall would hold every cut up for as long as it lasted.

**Loading resting cards.** The commit "Try loading resting accelerators to confirm a cut" gives each a least draw above its limit, and counts it at its peak until it reads as held there. It was simulated on 12 nodes, with two cuts among working jobs and a third during a stall of 8 s. The figures are the seconds until the slower of the two, and the third, was in force.

| cards | as kept | two of a node's at once | all eight |
|---|---|---|---|
| ideal | 0.95, 0.95 | 1.0, 1.3 | 0.95, 0.95 |
| one of each node's goes deaf before the stall | 0.95, 0.95 | 1.0, 7.6 | 0.95, 7.65 |
| sensors that average over 1 s, which take no ballast | 0.95, 1.45 | 1.75, 9 | 1.75, 9 |

So it waits for deaf cards, as it should. On ideal cards it took those 56 s from a goodput of 0.691 to 0.683, and their ballast from 0.1% to 0.5%, with about the same swing. But sound nodes that take no ballast broke the promise of the cap. It could be confined to the others, but a real card would still show nothing: the load must aim above the limit, and neither the filler nor a power floor goes over nine tenths of it. It would mend only simulated cards, and was taken out.

**Waiting only for jobs that have computed.** A later trial counted a resting card at its job's highest draw of the last minute until it computed again, so that a job which never computes holds up nothing. On 12 simulated nodes a cut took 1.0 s for 0.9. But one that was ordered a second into a stall of 20 s took 19.2 s for 0.9, with every card sound. That trades a fault outside promise 1's assumptions for a broken promise on a healthy site, so it was not kept.

**How.** While a lower cap waits, each reply says so. The node then counts what any card reads over its ordered limit as overdrawn, which the recount already waits for. The leveller treats those watts as still falling, so the other cards make room for them.

**Left open.** A deaf card whose job rests for the whole of the cut. `TestACutWaitsUntilAcceleratorsAreSeenToObeyIt` is expected to fail. `TestACutWaitsUntilComputingStandInCardsAreSeenToObeyIt` shows the fix on real processes.

**Why no design mends that.** Take a site with no ballast, because its cards take none or the operator forbids it. Its jobs stall, and a cut is ordered to less than their cards' peaks. In one history every card is sound. In the other some have gone deaf during the stall: they store any limit and read it back, but do not keep to it. A resting card draws less than its lowest limit, so no limit that can be written binds, and every reading, flag and meter is the same in both. Only a load could tell them apart. The job's own load comes when the stall ends, which splay cannot hasten, and any other load is ballast. So until then every design gives both histories one answer.

- If it says that the cut is in force, it is wrong in the second.
- If it waits, a sound site's cut waits for as long as any stall lasts, or for ever beside a job that has hung. The promise is 2 s.
- If it stops or freezes the resting jobs, a cut no longer leaves jobs running, which is what the operator asked of it.

Freezing a job only once its card is seen to overdraw comes after the draw has passed the cap. Testing the cards before a job starts misses those that go deaf later. So the answer must rest on the cards' obeying, as promise 1 says that it does. The proof does not cover sites with ballast, where the trial above is the last word. An independent tester (a model) [found a design for those sites](limits-under-challenge.md#three-later-proofs), so the row stays open.

## The rules in detail, as of 0.6.0

A cut also waits until every accelerator reads within its new limit, unless its readings are more than 1.2 s old. One whose job rests shows nothing, so it counts at its peak until the job computes again or ends. A lower named limit and a higher floor wait for that too. A job that draws steadily, and less than it once did, may have stalled, so its limit is lowered under that draw for a moment to see it obeyed. Under a swing budget that you set, a curtailment of the site or a feeder puts that off until its ramp has ended, and the nodes then take turns over 24 s. A reading at the limit counts only with a throttle flag, or, on a node that has shown no flags, if the draw has moved since the cut. On a sealed site, a reading that ballast explains shows nothing. So there, accelerators with no flags can hold the answer back for minutes, and are taken to obey if their job has stalled at just their new limit. A steady draw of about the floor or less counts as a rest, so an idle session that once computed can hold the answer back until you end it. One that has had no load yet is taken to obey. If accelerators fail after a cut and leave it no room, `splay cap` stops calling it in force, and shows the cap that has room for them.

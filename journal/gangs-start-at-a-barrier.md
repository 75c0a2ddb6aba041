# A gang starts at a barrier, and its supervisors count the limit

## The problem

Ranks could begin any time apart, and three clocks counted a time limit: the leader's site clock from the oldest claim, each supervisor's own, and an "onset" that the ranks reported. Nine stored fields worked out afterwards when a gang had begun. That left these faults, found by independent testers (models):

- A node's disk took 0.7 s over each sync and its TCP stalled. A job with `--time 6s` was stopped 1.1 s after its command began, since the leader counted from the last claim that it had heard. It first showed in 1 of 324 jobs that timed out in a fault run.
- A late rank ran past the limit if the first rank was unheard across a restart of the controllers ([the old proof](bugs/late-rank-regains-time.md)).
- A failure after a slow start was taken for the limit ([the old proof](bugs/slow-gangs-failure-taken-for-limit.md)).
- Each repeated claim and each report of a held start walked the whole placement.

Both proofs assume that a rank can begin arbitrarily late. The redesign makes that false.

## The design

The invariant: no command of a gang begins before every rank is ready, and if the gang has a limit, all begin within one window of the release. `state/barrier.go` has the timeline. The stored facts are an attempt's `Phase` and its count of `Claims`.

- A rank claims only once its syncs are done and its supervisor waits. The last claim releases the gang.
- A rank dates the release by the last question that was answered "closed", on its own clock. Its supervisor checks that date just before the command.
- The supervisor counts the limit from its own command. The applier refuses the leader's order for a released attempt.
- A supervisor that reaches the limit says so, and the controllers then stop the other ranks. That only keeps the warnings together and the job's state true during a long grace period.
- A failure is judged by how long its task ran.

| seconds of one controller, for a gang of | 1,024 | 4,096 | 16,384 |
|---|---|---|---|
| first claims, before | 0.01 | 0.04 | 0.13 |
| each rank repeats its claim, before | 0.03 | 0.84 | 28.7 |
| each rank reports a held start, before | 0.02 | 0.86 | 32.7 |
| placing and first claims, now | 0.02 | 0.04 | 0.15 |
| each rank repeats its claim, now | 0.01 | 0.02 | 0.06 |
| each rank reports a held start, now | 0.005 | 0.01 | 0.06 |

The new figures are from `go test ./internal/cluster/controller -bench AWideGang`, on a shared machine. They cover Raft, the applier and the leader. They leave out TLS and HTTP, of which a rank needs at least two calls, and no such gang ran live.

## Options that lost

| option | why not |
|---|---|
| A barrier for jobs on one node too | The command must then wait for a second answer. In the first fault above that answer never comes, and the job could have run. One node has nobody to agree with, so it claims first and begins whenever it can. |
| A call that waits for the release | A controller has 4,096 places for nodes' calls. The waiting ranks of a wide gang would fill them, and shut out the claims that they wait for. Ranks ask again instead, at most 4,000 times a second in all, and the window grows with the gang. |
| The release in the node's assignment | An allocator's copy is not linearizable, so "not yet" from it bounds nothing. |
| A window for every gang | A gang with no limit gains nothing from it, and would be restarted for a stall. |
| A missed window at no charge | A node that always misses would restart the job for ever, with its peers' commands begun each time. It counts as a loss, which uses no retry and is bounded. |
| A fixed patience at the barrier | Any figure short enough to free the accelerators starves a job on slow disks. A node that is heard gives up by itself, so only silence needs a bound. |
| Requeueing at once past a silent node that has not claimed | It would be safe, but not after a restore, and it is a change of its own. |

## Wrong guesses

- The plan judged a failure by its running time alone. A rank that began later than its peer then fails "before the limit" when the peer is stopped, so the last window had to go to the limit. That would have been worse than before for short limits. The dates now decide within that window only.
- The search then found, at seed 20,703, that a clock which is set back while a job is stopping made such a failure look early. Dates by which the task began before its release are now ignored.
- It also found that a clock which is set back hid a rank that never began, so that the job failed for its limit. A peer that has run for the whole limit now proves that without a date.
- A backup can show a gang at its barrier that has long been running, and running tasks claim no more. A restore therefore takes such an attempt as released.
- An agent that restarted during the wait would have lost its task, as its directory existed. A mark that names the boot now lets the next agent take its place.

## What it costs

A gang's start takes one more round trip, and up to a quarter of a second of polling. If the controllers are out of reach for over 3 s just as a gang with a limit is released, the attempt is lost and queued again. A failure in the last window before the limit is taken for the limit if its node reboots before it is heard, or the site clock steps.

**Since then.** [The window was widened](bugs/the-start-window-was-too-narrow.md).

## What stays for one release

An attempt that was placed before format 3 has no phase, and keeps the old rules to its end, with their faults. An upgraded agent must also be no worse under controllers that are not yet upgraded. So the repeated claims and the onset are not deleted, but moved to `format2.go` in `state`, `api` and `runner`. The last two go with the next format.

## The site clock

A controller that was frozen answered a ping with the time at which it woke, and a restarted one dated that at the middle of the round trip. A first reading is now dated at its arrival. `TestAFrozenControllersAnswerDoesNotPutTheSiteClockAhead` shows it.

## Tests

`TestBarrierSearch` starts 5,000 gangs in virtual time, and has passed 1,000,000 with `-gangs`. It runs the real applier and the rank's real rule, with a model of the API between them. It catches seven planted bugs. `TestAGangBeginsTogetherAndKeepsItsWholeLimit` runs real processes.

## Waking the ranks of a giant

At 32,768 nodes a rank asks once in 8.4 s, so the ranks began over that long. The aim is 5 s.

To ask three times as often would have cost 12,000 linearizable reads a second for the whole of a ramp. So the call that waits came back, without the fault for which it was turned down above. It is a call of its own, in the pool of 16,384 waits, and cannot shut out a claim. It only ends a rank's pause. The rank still asks before it begins, so the invariant rests on nothing new, and a wait that is refused or lost costs only the old pause.

Ranks that are woken ask at 20,000 a second, which takes 1.6 s for 32,768. With 2,048 clients on TLS connections of their own and no such spreading, all were woken and answered 0.27 to 0.34 s after the last claim, in three runs on 8 cores. That took 0.6 to 0.8 ms of processor time for each rank, with the clients and the simulated site included. No gang of 32,768 real commands has been run.

## The rules in detail, as of 0.6.0

A job with an image has a barrier even on one node. Its nodes first pull the image, and none of its accelerators is given more watts than an idle one until all have it. It keeps its place under the cap meanwhile. An attempt on mostly the same nodes as the last skips that step, and a new node then pulls at the barrier.

If a job that starts at a barrier has a time limit, all its commands begin within one window. That is a twentieth of the time until its SIGTERM, but at least 3 s and half a millisecond more for each node. It doubles with each attempt that is lost, and is at most a minute. A node that is held up for longer just then, or that cannot reach the controllers, does not begin its command, and counts as having lost its task. So the ranks agree on the limit to within the window, though each keeps it by its own clock, and the first to reach it has the others stopped. An attempt that was placed before an upgrade from format 2 ended has no barrier, and keeps its limit as it did.

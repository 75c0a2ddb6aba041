# The independent check

## The problem

The fault search runs the state machines in virtual time, and was written by their authors. It runs no socket, file, API server or start-up path, and checks what they thought
to check. The promises needed a judge that knows only the documents and the public API. The list of what is promised, and how each is tested, is in the comment of `tools/promisecheck`.

## Options

| | for | against | |
|---|---|---|---|
| Add checks to `splay bench` | has the plant's meter | its controllers and agents start from a prepared state through a rig, and its judge is the authors' | no |
| Read grants through the API only | needs no change to the product | the system would be its own witness, and a page of grants is no snapshot | no |
| Ordinary `splay controller` and `splay agent`, with the agents on the checker's machine | one clock for clients, grants and tasks, so no tolerance anywhere; the operator's own start-up path | one new setting, `grant_log`; no meter of the draw; at most 100 nodes | chosen |

Only the last was built. Porcupine's search can be exponential in concurrent reads when the system moves an object by itself. No object here returns to an old value, so two reads
of each value decide the rest, and a record with 80,000 sightings is judged in 0.3 s.

## What it found

1. **A stale grant lied about its age** (first run). Both followers were frozen for 3 s. On waking, one served the asks that had waited in its socket, and dated them by their
   arrival: a grant that had lapsed 2.5 s before was given as 70 ms old. The fault search never compared a stale grant's age with what the node held. The age now counts from
   the controller's own stamp that the ask echoes, plus how long the node says it had that stamp. The stamp alone needs no new field, but would overstate every age by a renewal.
2. **The leader of a site with no nodes divided by zero.** It had been in for about ten minutes. The check founds a cluster as the manual says, and so met it at once. But the
   check nearly hid it: with one controller dead it inflicted no faults, logged one line, and gave a verdict. A crash, or a failure to recover, now breaks the run.
3. **One backup restored twice gave out the same job and node ids twice.** This came from a lead and a directed test (`TestOneBackupRestoredTwice`), not from the load. A node
   reported the second cluster's job as done without running it, since it had already run a job with that id. A forgotten node confirmed grants for the new holder of its number,
   and its token was valid. A backup cannot know of an earlier restore, so no fixed skip can help. Job ids now go on from the time of the restore. Node ids index slices and must stay
   small, so a node's key and token are bound to the restore instead. Its log server's certificate is still bound to the number alone.
4. **A command began in an outage**, in three of the seven runs with the stricter load described below, and in none before it. Four commands began 1.08 to 1.94 s after the majority
   was lost. All four jobs had been admitted by a majority, so nothing was over budget. But a node fetches its command with a read, and a controller that was cut off answered that
   from its own state after a second. We could have excused such starts in the check. The fetch is now strict instead (21aa8b6), since a stale controller cannot know that the attempt is
   still wanted. The check did not change, and the five runs after the fix passed. The fault search runs no API server, and could not have seen it.

A single restore already skipped node ids, and the manual already said to stop the old controllers; only `docs/concepts/security.md` was out of date.

## Where the check was wrong

It reported five starts over budget, by up to 4.9%. In the one traced, a two-node job's commands had both finished, but one node's agent was frozen: the job was still running,
and the other node's accelerators were rightly free. The check had counted a running job whole. It now subtracts the tasks whose own trace says that they had finished. A simulated
gang leaves no trace, and counts whole until it could have done its work, and as one accelerator after. The load and the limits did not change, and the planted bug is caught.

A second reading found that allowance too wide. In the record from five machines it left out accelerators in 934 of 2,186 lists: 6 on average, and up to 51, of about 158 in use. Counting
such gangs whole would have raised 16 alarms that the record could not decide. So every gang that can end by itself now has a command, and so a trace, and the allowance is gone.

Two runs were lost to the harness. A shell that ended while controllers were frozen had the kernel hang them up. And `ip netns exec` kept a shut-down file system mounted in its
own mount namespace, so that a restarted controller got I/O errors; `nsenter --net` does not.

## Proof that it can fail

Beside the 41 faults that its test plants in a record, these were planted in the product, built with `-overlay`, and run live. Some ran together.

| planted | caught by |
|---|---|
| idempotency keys ignored | 2 kept: 447 breaches |
| admission ignores the site's cap | 3 budget: 109.6% |
| the same, with every gang traced | 3 budget: 110.5% |
| admission allows one accelerator too many | 3 budget: 100.48%, in a run of 150 s; one of 45 s never filled the budget |
| grants read without confirmation | 5 grants: 304 |
| reads skip the leader | 3 majority, 5 jobs (46 histories), 5 caps; not by 5 offsets |
| a minority vouches for leases | 1 lease: 7 |
| a primary mints twice | 1 cap: 109.0% |
| no fsync, and a power cut to all | 2 kept: 58 breaches in 25 s |

No live bug was caught by `5 offsets`: a run sees only a few changes of offset, so a stale read seldom differs from a fresh one.

## Second readings of changed tests

| test | verdict | now |
|---|---|---|
| cancelled jobs end in turn | Too lax. The first end was a minimum that began at `Never`, which is negative, so it was never checked; and nothing required the turns. | First end within 1 s, last after 2 to 5 s. Stopping all at once fails it, as does a first stop 1.5 s late. |
| the site stays full under churn | 98% for 99% was a guess corrected, not a promise relaxed. But the tiny site's 85% stood 11 points under its 95.9%. | 98.5% and 95%. |
| a dead agent's grant ends, for reads | Sound, but a lease that had lapsed up to 20 ms before the death was recorded as held until it. | It ends at its expiry. 8,000 seeds pass, and grants read without confirmation are caught at the first seed. |

## Earlier results

With simulated gangs in the load; no promise broke.

| | five machines | one machine | `namespaces` |
|---|---|---|---|
| flags | `--nodes 32 --rate 2000 --duration 225s` | `--nodes 12 --rate 600 --duration 240s` | `--nodes 12` |
| faults of controllers; of agents | 18; 31 | 37; 34 | 14; 17 |
| jobs acknowledged; lost or doubled | 34,237; 0 | 13,948; 0 | 4,769; 0 |
| submissions with an unknown outcome on the way | 7,681 | 1,860 | 971 |
| sums of grants; the highest, as a part of its cap | 315,106; 100.00% | 106,985; 100.00% | 49,113; 100.00% |
| lists with a new start; the fullest, as a part of the budget | 2,186; 99.99% | 1,020; 99.93% | 249; 99.47% |
| sightings of jobs; of grants | 1,095,438; 175,582 | 254,384; 28,761 | 74,906; 10,943 |
| sightings of offsets; changes among them | 924,248; 210 | 182,146; 25 | 50,111; 23 |
| leases lapsed outside outages | 0 | 0 | 0 |
| longest wait for an acknowledgement outside outages | 0.62 s | 0.39 s | 0.56 s |

## The runs of 152928a and 80874ce

No promise broke. The accelerators are simulated; processes, sockets and disks are real.

| | five machines | one machine | `namespaces` |
|---|---|---|---|
| flags | `--nodes 32 --rate 2000 --duration 225s` | `--nodes 12 --rate 600 --duration 240s` | `--nodes 12` |
| faults of controllers; of agents | 18; 32 | 37; 36 | 14; 18 |
| jobs acknowledged; lost or doubled | 34,778; 0 | 14,147; 0 | 4,961; 0 |
| submissions with an unknown outcome on the way | 7,705 | 1,693 | 709 |
| sums of grants; the highest, as a part of its cap | 328,339; 100.00% | 112,704; 100.00% | 63,415; 100.00% |
| lists with a new start; the fullest, as a part of the budget | 2,244; 99.99% | 1,085; 99.97% | 460; 99.98% |
| sightings of jobs; of grants | 1,028,753; 177,965 | 240,729; 29,600 | 81,939; 10,590 |
| sightings of offsets; changes among them | 865,347; 191 | 164,749; 19 | 59,285; 30 |
| leases lapsed outside outages | 0 | 0 | 0 |
| longest wait for an acknowledgement outside outages | 0.60 s | 0.40 s | 0.57 s |
| commit | 152928a | 80874ce | 80874ce |

Offsets change seldom, which makes theirs the weakest of the checks.

The five were virtual machines with 8 AMD EPYC cores each, on a tunnelled network: three controllers, a spare, and one for the check and its agents. In order:

1. The leader lost its power and its unsynced writes, three times. Then all three controllers did at once.
2. Each controller in turn was cut off from the others, then unheard by everybody, then deaf to the others, for 4 s.
3. Every controller was cut off from every other, and then the nodes from all of them.
4. A follower lost its power and came back with an empty disk. The leader lost its power for good, and was replaced by the spare.
5. All three lost their power at once, and the last of the first disks was emptied.

The other two runs shared a 32-core AMD EPYC virtual machine with other work.

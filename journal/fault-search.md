# The fault search

**Problem.** Each part has its own tests, and the promises are about the whole. The search has to run the real controller, allocator, agent and guard together, cheaply
enough for 100,000 seeds, and it has to be able to fail.

## Making it able to fail

The first version passed at once, which said little. It was then run against the lease protocol's planted bugs.

| version | lease bugs that it caught |
|---|---|
| A 600 W floor under a cap of 1,000 to 1,150 W an accelerator; only the sums of grants checked. | 10 of the first 18, in 1,000 seeds each. It missed even a minority vouching for leases. |
| A 900 W floor; a fault that strands a controller with some nodes for longer than a recount; slow replies to one node; and a check that no node holds watts of an epoch that has been minted again. | 11 of those 18, in 600 seeds each. Of all 36 it caught 24, given up to 3,000 seeds. |

The wrong guess was that watts which exist twice would soon be drawn twice. After a fault, power returns on a ramp, so the second lot sat in a pool until the first had expired.
Checking the epoch catches the cause, whether or not anybody wants the watts.

The other 12 include those that need a device slower than configured or a restore, so a clean search is weak evidence about them. The scripted schedules in `internal/power/lease` catch each of those.

Each seed uses 3, 6, 12 or all kinds of fault, so that some seeds meet a few kinds many times over. One in five hits one controller at a time and allows no lapse.

## What it found

No seed broke the cap, lost a job, ran one twice or gave a wrong read. Every real finding was a failure to make progress after healing, and none would have shown in a
scenario's averages.

| how often | what | why |
|---|---|---|
| a third of the seeds of the first workload | A job waited for ever with enough accelerators free, and the queue behind it. | They were on too many nodes, and the running jobs never ended. It now takes scattered room after 45 s. |
| 3 in 1,000 | No job started for as long as the clock had been set back. | All controllers restarted on an earlier wall clock, and the ramp's history lay in the future. |
| 2 in 4,000 | A feeder stayed near its floor for minutes. | A cap that was restored during an outage gave its line no credit. |
| 1 in 2,500 | A lower cap never came into force. | A lying sensor had an accelerator charged for excess draw. Its job ended, so it was never read again, and the node kept the watts. |
| 2 in 80,000 | A recount never finished. | A limit 7 W too high was inside the agent's deadband for writes. |
| 3 in 80,000 | A feeder gave nothing, with a full pool. | The leveller kept a pointer into a list across a removal, and counted a gift as held for good. Smaller leaks were silent, so each feeder must now hand out three quarters of its share after healing. |

The search's own mistakes, each of which looked like a finding: comparing the indexes of two views, when one may count an entry that holds no command; resetting the limits of
a node that had no power; and expecting a cap to stay restored when an earlier order of unknown outcome was still on its way. The last is real behaviour, and is now stated with the promises.

## A false alarm

A later run of the 100,000 seeds failed at seed 1947: a read said that a node held nothing, while the record had it holding 1,424 W. The node had lost its power and come back within 81 ms, in an outage of the
controllers. The read was right. The record kept a dead agent's grant until it expired, which is right for the cap and wrong for reads. It now ends that grant with the agent, for reads alone.

The run after that failed at seed 89061, and the product was at fault. The only controller fit to lead had backed off to 6 s between campaigns, and its next one met the higher term of a peer
that had just restarted, so the site had no leader for over 10 s. A candidate that is outbid now stands again in its turn.

## The rating

The first rated search failed 10 seeds in 200: a node's true debt passed its bucket, always long after the storm and on a healthy site. A bucket that is in use sits nearly empty, so any steady
error in its accounts adds up without end. The first guess was the search's own sampling every 20 ms. Metering joules exactly changed nothing.

| cause | found by | remedy |
|---|---|---|
| Watts that were handed back between two steps went on paying the debt until the next. | the search: 9 of the 10 | The bucket is settled before every change of the grant. |
| A reading was clipped at what the limits allow, so only noise that erred low was kept. | reading, and the tenth seed | The clip allows three standard deviations. |
| Unbiased noise still adds up, because a low sum is spent and a high one is not repaid. The debt passed the bucket after 105 s. | a unit test that runs for ten minutes | A tenth of the bucket gives no credit, and a surcharge, about a watt on rough cards, keeps the sum within that. |
| A bucket that grew kept its share, so a small rating for a moment refilled a large one. | reading, then a unit test | It keeps its joules when it grows, and its share when it shrinks. |
| A sensor error over a half was charged as a half. | reading | It is charged in full. |

Goodput on `rough` cut to 100 nodes, with a rating, went from 0.969 to 0.968, which is within the difference between runs. The site's own debt never showed any of this, since nodes under their grants
hide those over theirs. That is why the search holds each node to its part.

Two checks of progress had to change for rated seeds. Under a tight swing budget one job starts a minute, so the budget is lifted 20 s after healing. With sensors that may be 30% off a feeder is not required to hand out its share.

## What the searches have covered

These were measured at or before bf03b58, and not since.

All simulated, on an AMD EPYC. A seed takes about 32 ms of one core.

| run | result |
|---|---|
| 100,000 seeds of the whole stack: 2.4 million faults, 97 million grants, 785,000 acknowledged jobs, 5.2 million reads | no violation |
| 15,000 rated seeds | no bound on power was passed; in one, a job of 3 accelerators never started, because the 4 free ones stayed scattered |
| 6 bugs planted in the rating and the ballast | all caught: five by the rated search within 200 seeds, and one by a scripted test |
| 50,000 seeds of Raft alone | no violation |
| 12 bugs planted in Raft's guard, writes and reads, and 7 in the handling of jobs, admission and stale reads | all caught: one by a scripted test, the rest by the searches within 500 seeds |
| 36 bugs planted in the lease protocol, each of which has a scripted test that catches it | the search by itself catches 24 within 3,000 seeds: `go run ./tools/planted -- ./test/faults -run Search -seeds 3000` |

| what | result |
|---|---|
| Random faults: partitions, kills, pauses, stalled and old disks, late and repeated datagrams, 2,000 ppm of drift, changes of caps and voters, and recounts opened at random (simulated) | no breach in 20,000 seeds, and all of the cap handed out again after each |
| One controller fails, in half of the runs during a recount, and in half at 25 ms one way, 1% loss and 120 ms actuation (simulated) | no node had to lower in 20,000 seeds |
| A renewal, with levelling and the Host's periodic work but no socket (`go test ./internal/power/allocator -run '^$' -bench Renewal`, one AMD EPYC core) | no allocation; 0.8 to 0.9 µs with 7,000 nodes on the controller, 1.2 to 1.5 µs with 50,000 |

## Three faults in 80,000 seeds

Each of the four searches was run on 20,000 seeds after the wiring had landed. Three of them failed, on one or two seeds each.

- **Rated, seed 10862: a node overdrew its bucket.** A reading counted from when it was made. Cards are read densely around a foreseen end and sparsely in a rest, so each start was charged late, and the bucket drifted by about 180 J a cycle.
  The surcharge for noise had hidden that. A change now counts from the middle of the gap before it was read. On that seed this made up 600 J of the 950, and from its 25th second on, all of the further drift.
  Doing so for rises alone errs on the safe side, and cost only 0.0002 on 70 small rated sites. But it cost 0.002 on `rough-surge` and 0.01 on `rough-twins`, so falls count too.
- **Upgrade, seeds 12656 and 16958: a controller that was being taken back halted.** It had stopped a moment before the last one was upgraded, and still counted as heard. The members must now agree for a second.
- **Wired, seed 14284: a rack's cap never came into force.** It left 39 W above the floors, and the job's limit was rounded up from the floor by 50 W. The wider margin for a recount that waits applied only if the feeder's share was passed, and could not go under nothing. It now applies for a rack too, and the ceiling goes a step under the floor.

## After allocations

A seed now costs about 58 ms of one core, a rated one 360 ms, an upgrade 88 ms and a sealed one 740 ms. The profile is flat, and the largest part is the servers' pings, at a third. So nothing was made cheaper.

- **3 plain seeds in 4,000: a node's limits were above what it said that it could draw.** A new agent sends no order until it knows whether the site is sealed. It renewed its pledge meanwhile, though its guard still took the allocation as the last agent's pledge ended.
  No server counted that pledge, so the cap held, but a read of the grant was too low. An agent that inherits now renews no pledge until its guard has taken an order.
- **3 rated seeds in 1,000: a feeder had not handed out its share a minute after healing.** The check was wrong. Each seed had an operator's swing budget, which makes no exception for returning power, and the storm's lowest draw bounds the highest for that whole minute.
  Such a feeder now gets the minute after that one, and only if the leader names the budget as what holds it down.
- **3 seeds in 20,000: ballast outlasted a lease by up to half a second.** A node with no allocation and no cover gave its guard a standing order. That order now ends with the lease.
- **1 upgrade seed in 12,000 was a false alarm.** The check read a sum that the simulator updates only when some node is leased, and none had been for three seconds. It now adds up the nodes' grants itself.
- **1 plain seed in 40,000: a read gave an allocation that the record lacked.** The node had been given it with no lease, and its agent told the meter only of what it could use. The read was right.
- **1 plain seed in 44,000 passed the cap.** A fenced machine had booted again and been given an allocation before the fence's success was committed, since there was no leader. That record freed its watts, and it was then cut off. No server now raises the allocation of a node that is being fenced.
- **1 sealed seed in 1,100: a node passed its allocation.** Its standing limits were of a higher allocation. The guard refused to raise to them, but after a reset it lowered only that far. It now fits them to the allocation.
- **1 vacant seed in 250: an idle node burnt ballast on a floor that it had lent.** It had a task that was stopped before it could start, and only accelerators with no task checked for the floor.
- **The mend of that read took four tries.** An agent that reported an inherited allocation as it started hid the last one's running lease. Two narrower rules each left a read that the record lacked. It now reports from its first answer on.

Twelve successive builds had 52,000 plain seeds, 13,000 rated ones, 24,000 upgrades and 1,200 sealed ones between them. No one build has had 100,000.

Three planted bugs of the lease protocol no longer compiled. Three more, all of overload, were missed by the tests that they name, probably because a node that gets no answer now keeps its speed. Two of those have a test again. `first-to-recover-takes-all` is still missed.

## The last rare failures

- **Most were slow climbs**, which have [an entry of their own](coarse-feeders.md).
- **Sealed seed 31032104 admitted a job 57 W over budget, at fa28a8c2.** Sensors that read 30% low made three jobs at their floors seem to need no more. `mayFillItsFloor` has since mended that, and the old build passes the seed with that change alone.
- **Curtailed seeds 31021258 and 31030313 held a start for over a minute, at fa28a8c2.** The reason blamed the ramp, which was never asked. Both had leaders whose clocks had been stepped, and curtailments that were dated far ahead. That fits what 8236c2a9 mended, though it was not tried on the old build.
- **Still open: sealed seed 60000069 leases 436 W of a feeder's 592 W, at e1ba8570.** The sums fit a gang that is held down on another feeder, since a sealed site's shares do not follow its jobs. A scripted test shows that, but the seed's placement was not read.

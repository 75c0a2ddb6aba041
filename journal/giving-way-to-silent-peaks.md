# Giving way to silent nodes' peaks

## The problem

Where no loans covered the silent nodes' peaks, the other nodes kept their allocations. If the silent nodes' cards then failed, the draw passed the cap. An independent tester (a model) showed it on real processes with mock cards: four busy nodes under 28,000 W, of which one died and lost its limits. The limits then allowed **29,362 W**, in three runs of three. In one run the dead node's cards merely kept their limits, and they allowed 28,186 W. Named limits had the same gap, and the status said nothing of it.

## The invariant

Under the site's cap, each feeder's cap and each named limit, a few dead nodes at their peaks and what the others may draw fit the limit, unless the peaks alone pass it. `allocator/giveway.go` keeps it, and `TestSearchForALimitThatAFewDeadNodesPass` searches for a breach, with five planted bugs. On the real processes above, the limits now allow **27,976 W**. All other figures here are simulated.

## How a node gives way

| option | result |
|---|---|
| Lower a resting feeder's ceiling in its leveller, and withhold more of a lending feeder's share. | The cap held. But in `TestNodesThatLostPowerAreFilledAgainBesideOthers` the sound feeder gave way for a moment and climbed back, and the draw rose by 64.9 kW in a minute where 3 U is 60.7 kW. |
| Lower only the offer (commit dca1960a). | 27,976 W on real processes. An offer is advice: a job's priority, its probe and idle ballast are all added to it. A sealed node follows no offer, and drew 51.4 kW under 47.2 kW. It had no bound on how many nodes it gave way for. |
| **State a lower allocation, and withhold as much more from a lending feeder's loans.** | Built. A node already lowers its allocation at any server's word, and its guard enforces that. So no agent changed, no level has a new rule, and what is given up stays so through an outage. |

The watts are taken from idle accelerators first, then from what jobs have over the least level, then from the rest, and from protected jobs last. So a job that was admitted beside the peaks keeps its least level.

## Named limits

I first had the pool's level aim at the slices less the dead peaks. That failed 11 of 240 seeds, by up to 1,352 W: a job that began to compute was raised within its own slice before its neighbours had come down. **The server now narrows the slices in its own account**, so the ordinary rules of lending keep the smaller sum. No seed of 450 failed.

At first only a feeder's server knew that. When it failed, the slices were whole for 0.9 s and the room was 4.1 kW short. And a limit on several feeders had only the dead node's own to give way, which was nobody if it was alone there. One change mended both. **Each primary now tells every server what its dead nodes lack beneath a limit, and what its other nodes could give up**, as it did already for the caps. All come to the same concession, so a standby states narrowed slices too. A slice names its limit and its weights for this, without the feeder. Nodes that weigh differently on a limit still do not give way for each other, and the status shows that as exposed.

## Sealed sites

A sealed feeder counted on loans from its jobs' rests, but a corridor leaves each job its allocation even then. One seed had 57,376 W under a feeder's cap of 55,200 W, with nothing shown as exposed. Such a feeder now lowers its allocations to what it has not withheld.

The plan was to take the peak as a cut, since the cap outranks the swing. That broke a guaranteed budget of 20,000 W by 3,585 W in `TestASealedNodeWhoseAgentIsDeadStopsBurning`, where two agents die and no card fails. It traded a certain breach of one promise for a possible breach of another. **So the limits fall to the least draws at once, which costs no swing, and the least draws follow at the corridor's pace.** Under a wide budget that is as quick as a cut. Under a narrow one the status shows what is left as exposed: see `TestASealedSiteGivesWayWithinItsSwingBudget`.

## For how many nodes

To give way for five cut-off nodes of twelve would take 43% of what the other seven have above their floors, for cards that are almost surely sound. So nodes give way only for one node, for up to four that are at most a third of the site, or for 2% of it. To give way for the first few of many would cost watts and prove nothing, so the rule has an edge and no slope. The count is of the whole site, or a wide partition would slow every rack that happened to lose just one node.

A node counts as dead after 3 s, which outlasts an agent's restart. The dead must then have been few for 1 s, or the last nodes to return from a partition would be taken for them. While many nodes are newly silent beside a dead one, nothing changes.

The first rule held only while more than a few were silent. In a rolling restart of 20 agents a second, a node that was hit twice counted as dead, and goodput fell from 0.9489 to 0.9486. Now nothing changes either while the newly silent outnumber the dead, and that run is as it was.

## What the mixed search found

`TestDeadNodeSearch` has the same invariant among cuts, curtailments, starts, elections, outages and restores. Its first run failed 5 trials of 87.

| fault | fix |
|---|---|
| A feeder that began to rest stopped withholding the peak about a second before its nodes were on their lowered allocations: 564 W over 15,600 W. | It withholds until they are. |
| Two feeders' servers saw each other's loans a round late: 6 W over. | They give up a twentieth more than the site lacks. That first took a protected job to 1,778 W of its 2,000 W, so it now spares protected jobs, and any job that would otherwise keep the least level. |
| After a deep cut the dead node's old allocation was in the feeder's charge and not its share. It was counted twice, so the peak seemed uncoverable: 1,115 W over 9,097 W. | It is counted once. |
| A job that started took its watts before the others had given up more, by up to 1,032 W of 15,600 W. | [The start waits for the others.](#when-watts-change-hands) |
| A rack lay on two feeders, and the dead node was alone on its own. | [The feeders add up their shortages.](#named-limits) |

## What an independent tester found

An independent tester (a model) killed nodes on real processes with mock cards, beside surge ratings, stated idle draws, curtailments, racks, protected jobs, elections and outages. The limits held in each run in which the peaks could be covered. There were two faults.

- **A sound feeder gave way for nothing.** The dead node's feeder made all the room under its own cap, and the site's lack was then spread over every feeder as if it had not. On six nodes, the sound feeder's limits fell from 21.0 kW to 19.4 kW. What a feeder gives up for its own cap now counts first, and the others give up only the margin. In simulation they had fallen from 47.2 kW to 44.7 kW.
- **A step of the site clock used up a queued job's patience**, and the day of a job that no longer fits. A clock that was put forward by some days failed such jobs at once. `ClockStep` now moves both notes.

In simulation, a start left the room 2.7 kW short for 40 ms, and the loss of a rack's server left it 4.1 kW short for 0.9 s. Both have since been mended, as has the rack on several feeders. `TestDeadNodeSearch` had not judged curtailments. It now does, and 500 trials passed.

## When watts change hands

An idle node gives up everything, and a busy one only a part. So at a start, one node was to give up less at once, and the others more after a round of messages and a fall of their limits. **What a node or a feeder gives up now rises at once, and falls only after 0.7 s and once no node has watts that it has been told to give up.** The wait ends after 5 s in any case. The job has its watts about a second late, and only while some node is dead.

The searches had allowed half a second for any gap, and four seconds after the leader's death. Without those allowances they showed two more faults, and one gap that stays.

| fault | fix |
|---|---|
| On two feeders, a start left the room 1,840 W short for 20 ms. I had held only the concession, and a lending feeder's spare loans fall at a start too. | It holds all that it withholds. |
| In 5 seeds of 300 the room was up to 2.1 kW short for 0.2 s after the leader died. My first guess was that the new primary lent the room before all nodes had come, and counting those changed nothing. It was the *old* primary, alive and replaced, which ceased to withhold and lent its pool to the nodes that had yet to move. | It goes on withholding for 0.7 s. |
| In 4 trials of 250 a cut was in force before the others had given up more, by up to 700 W of 14 kW. | [The cut waits for them.](#a-cut-beside-a-dead-node) |

400 seeds of the small search and 500 trials of the mixed one then passed.

## A cut beside a dead node

There were two causes. During a recount a feeder's charge is still its old share, and the servers took all of that as room for the dead peak. So they began to give way only as the cut came into force. **They now count only the charge that the recount will leave**, and give way while it runs.

That wins a race, and proves nothing. A cut that the charges already fit has no recount, and was in force at once. **So while a few nodes are dead, the Book notes the lowest cap that the others have given way for, and no lower one is confirmed.** The leader lowers the note once the shares have fitted the cut for 0.4 s, and no node has watts that it was told to give up. With no dead node there is no note, so an ordinary cut is untouched. To hold back the recount's last step would have needed no stored field, but misses the cut that has no recount.

`TestDeadNodeSearch` no longer allows half a second after a cut, and passed 250 trials. On a sealed site with a narrow budget, the cut is confirmed only once the least draws have come down. A curtailment's "met" does not wait for the note.

The first version also wrote the note as a healthy site started, and withdrew it 150 ms later. A new primary takes the nodes that have yet to come for dead, and the last of them are few. The note now waits until the others are due to give way, which is a second later, unless a cut is waiting. So a cut that needs no recount is not held back in that second, in which the standing cap has no room for the peak either.

## What it costs

Nothing changes until a node has been dead for a second beside too few loans. Each scenario of outages that was run before and after gave the same records, byte for byte. Among them, on sites of 500 to 2,048 nodes:

| scenario | goodput | slowest job | swing | ballast |
|---|---|---|---|---|
| one node of a gang is cut off for 120 s | 0.9407 | 0.921 | 1.47 U | 0.04% |
| 20 agents restart each second | 0.9489 | 0.928 | 1.24 U | 0.33% |
| one feeder of eight is cut off for 10 s | 0.9767 | 0.943 | 0.72 U | 0.07% |
| half of the nodes are cut off for 60 s | 0.9603 | 0.913 | 1.99 U | 2.3% |
| a quarter of the agents restart | 0.9495 | 0.925 | 2.53 U | 0.81% |

Beside one dead node of four, the others' limits go from 1,475 W to about 1,300 W until it is declared off.

## Other schedulers

Slurm's and Kueue's starts counted a silent node only at its allocation. They now count its peak as the queue does. A gang that has started may still replace a member, since that member may be the one on the dead node.

At first they also waited where the peak alone passes the cap, as the queue does. On a real Slurm with one dead node of three, no job then started until an operator came. That wait proves no cap, and splay cannot end it with a refusal, so there they start within the allocations as before, and the status says that the cap rests on the silent cards.

## What is left

- Where the peaks alone pass a limit, only fencing helps. The status says by how much. Nobody is slowed for it, since that would prove nothing. So as a cap comes down past that point, the other nodes go from their floors back to their allocations.
- A resting feeder's sum does not count the floors that idle nodes cannot draw, so jobs on a dense site may give up a little more than they must.
- On a site that is not sealed, giving way is a step, which can pass 3 U as a cut can.

## The rules in detail, as of 0.6.0

A silent node's peak is withheld from the loans, first on the node's own feeder and then on the others, which takes about a second. What the node had borrowed goes to nobody until then. The loans that jobs need for the least level are the last to be withheld. They are not withheld on a feeder where a job has started beside peaks that nothing could cover.

Where the loans are too few, the other nodes give way below their allocations, about 4 s after the silence began. That holds under the site's cap, feeders' caps and named limits. On a sealed site the limits fall to the least draws at once, and further as fast as the corridor allows. Idle accelerators give up their watts first, then jobs down to the least level, then jobs down to their floors, and protected jobs last. A job that starts meanwhile has its watts about a second late, once the others have given up more.

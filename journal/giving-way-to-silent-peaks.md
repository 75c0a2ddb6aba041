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

Only a feeder's server knows that. When it fails, the slices are whole for about a second, until its successor has heard the nodes.

## Sealed sites

A sealed feeder counted on loans from its jobs' rests, but a corridor leaves each job its allocation even then. One seed had 57,376 W under a feeder's cap of 55,200 W, with nothing shown as exposed. Such a feeder now lowers its allocations to what it has not withheld.

The plan was to take the peak as a cut, since the cap outranks the swing. That broke a guaranteed budget of 20,000 W by 3,585 W in `TestASealedNodeWhoseAgentIsDeadStopsBurning`, where two agents die and no card fails. It traded a certain breach of one promise for a possible breach of another. **So the limits fall to the least draws at once, which costs no swing, and the least draws follow at the corridor's pace.** Under a wide budget that is as quick as a cut. Under a narrow one the status shows what is left as exposed: see `TestASealedSiteGivesWayWithinItsSwingBudget`.

## For how many nodes

To give way for five cut-off nodes of twelve would take 43% of what the other seven have above their floors, for cards that are almost surely sound. So nodes give way only for one node, for up to four that are at most a third of the site, or for 2% of it. To give way for the first few of many would cost watts and prove nothing, so the rule has an edge and no slope. The count is of the whole site, or a wide partition would slow every rack that happened to lose just one node.

A node counts as dead after 3 s, which outlasts an agent's restart. The dead must then have been few for 1 s, or the last nodes to return from a partition would be taken for them. While many nodes are newly silent beside a dead one, nothing changes.

## Other schedulers

Slurm's and Kueue's starts counted a silent node only at its allocation. They now count its peak as the queue does. A gang that has started may still replace a member, since that member may be the one on the dead node.

## What is left

- Where the peaks alone pass a limit, only fencing helps. The status says by how much. Nobody is slowed for it, since that would prove nothing.
- A resting feeder's sum does not count the floors that idle nodes cannot draw, so jobs on a dense site may give up a little more than they must.
- On a site that is not sealed, giving way is a step, which can pass 3 U as a cut can.

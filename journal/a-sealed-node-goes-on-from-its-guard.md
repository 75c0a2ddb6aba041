# A sealed node goes on from its guard

All figures are simulated, unless they are said to be of real processes.

## The problem

A corridor holds only if nothing moves a setting behind the ledger's back. An independent tester (a model) drew small sealed sites with a curtailment and one fault of nodes, which `TestStoreSearch` had been leaving out. Of 240, 36 passed a grid's limit, by up to five times. A restart of every daemon passed one by 2.3 times with no curtailment at all.

The rule is now that **a sealed node goes on from the settings that its guard has, and only a keeper's order or a curtailment's line moves them.** Three places broke it: a new agent began from nothing, a dead agent's guard jumped to the end of a ramp, and giving way for a dead node was a step during a ramp.

## What was tried

Each site has 6 or 12 nodes, a giant, a ramp of 40 s, and agents that are killed, frozen or cut off for 0.7 to 60 s. Half have a stall, an outage or a lossy network as well. The seeds differ between rows, since each row's failures were traced and so could not serve again.

| build | sites that passed a limit | goodput, slowest job, ballast |
|---|---|---|
| 0.6.0 | 19 of 120 | 0.879, 0.844, 16.7% |
| the tester's trial, with the new agent alone | 11 of those | 0.879, 0.844, 16.6% |
| and with one line for the guard | 6 of those | 0.881, 0.846, 16.6% |
| and with giving way put off until the ramp has ended | 2 of those | 0.886, 0.849, 16.7% |
| ours: the new agent, a line for each curtailment, and giving way eased | 0 of those; 4 of 600 others | 0.883, 0.847, 16.7% on the 120 |
| and with a true range from a new agent, and easing through a failover | 5 of 900 | 0.880, 0.842, 15.4% |
| and with watts kept until the node's own server has spoken | 0 of 900 | 0.877, 0.840, 15.8% |

### The guard's line

The trial kept the standing limits at the curtailment's end, and added higher ones to start from. Those could then raise a limit, so every place that bounds the standing limits had to bound them too: a site's own limits, and a deaf card. We turned it round. The standing limits are the present ones, and a line can only lower them, so neither place needed a change. The trial also had one line, to the lowest end by the earliest time, which is too steep for two curtailments in a row. Each now has its own.

The simulator hid four things that real processes showed.

- A guard whose agent stops in order used to exit once the limits had settled. It must now stay until the ramp has ended.
- A guard with no agent dismissed its backstop, since an allocation does not expire. Limits that have yet to come down do, so the backstop stays too. The next agent ends that first, or it would floor the node as the old guard ended. The backstop must also be told that the lease's deadline is off. At first it was not, and floored the node in one run of three.
- A new guard switched a standing power floor off while it wrote the floor's preset again.
- The guard's file followed only the ballast. The next agent goes on from it, so it now follows the limits too.

### Giving way in a ramp

To put it off leaves a dead node's peak wholly uncovered for the ramp's length, which may be many minutes. To ease all of a lower allocation failed for the tester: the ramp's cap never came into force. An allocation falls for two reasons at once, so the grant now names the part that the ramp needs, and only the rest is eased. The limits still fall to the least draws at once. That costs 0.003 of goodput against putting it off, which is the price of really giving way.

### What was left, and why

- **A new agent counted from idle to peak.** The ledger then let it jump to its gang's level. The guard's file has the last agent's widths, so the true range is known.
- **A new primary with no keeper told the nodes to shed** down to their stated allocations, and so undid the easing in one step. They now shed only what the recount needs.
- **Any server may state a lower allocation, and only the node's own sends a grant.** A node that returns asks them all, and heard first from a standby of the room that had been made for its own silence. It now keeps the watts under its least draws until a grant says whether anything waits for them. That is safe, since a recount counts such a node as one that has missed it.

One wrong guess cost a round. Sending the eased part only while there was one made 32 of 900 fail, since the holder lowered the allocation before the agent had read that part of the same reply.

## What is not mended

A cut that an operator orders during an outage still falls on the nodes in one step as they return (`TestACutThatAnOutageDelaysKeepsAGridsLimit`). No node can know of it sooner. Its fall is more than the grid's limit, so to keep that limit the site would have to stay over the ordered cap for another window or more. A cut comes first, and the manual says that a cut may pass a limit. The judge excuses only the 5 s after the order, so the test stays as a known issue.

# The rise waits for its last feeder

Watts here are for each accelerator, on [the gigawatt site](a-gigawatt-site.md). Its feeders start over 100 s, and its draw then has to rise by about 500. The limits are 333 in a minute and 197 in 5 s.

## The problem

The full site took 221 to 228 s to nine tenths of its rise, against a limit that was put at 102 s. The first guess was that a corridor at rest is too wide. The second, a tester's (a model), was that each ledger opens with a past as wide as a whole bound, so that each feeder needs a third step. The second is true, and is the smaller part.

Killing each feeder's agents at 0 s, and starting them as `--start-over` does, gave the same 221 s in simulation on 288 nodes and 8 feeders. Its ledgers showed this:

| from | what happens |
|---|---|
| 0 s | The early feeders rise little. Gangs have ranks on several feeders and run at the pace of the slowest, so their other ranks show no need for more. |
| 100 s | The last feeder starts, and [is frozen for a minute](bugs/a-late-feeder-was-frozen-for-a-window.md). |
| 160 s | It takes its first step, and the site follows. |
| 220 s | It takes its second. |

So most of the rise cannot begin before the last feeder has started, unless ballast stands in for the work. It then needs more than one minute's budget, and the true limit of this scenario is near 160 s, not 102 s.

## The options

These are simulated on those 288 nodes, one run each, and are seconds to nine tenths of the rise.

| change | the last feeder starts at 85 s | at 99.5 s | ballast |
|---|---|---|---|
| none | 221 | | 3.6% |
| A late feeder is not frozen. | 210 | | 4.0% |
| Also, the corridor is as narrow as any wish to rise of the last 3 s needs. | 180 | | 4.5% |
| The same for 10 s | 153 | | 5.5% |
| The same for 60 s | 149 | | 6.2% |
| A late feeder is not frozen, and opens with a narrower past. | | 210 | 3.9% |
| **Also, the corridor stays at its narrowest for 5 s after it last had far to go.** | | 175 | 4.5% |
| The same for 10 s | | 171 | 4.9% |

The draw nears its top slowly, so these times are coarse: with [the mend of late nodes' first orders](bugs/late-nodes-jumped-to-their-allocations.md) and other work, the chosen row later gave 196 s. On 125,000 live nodes it took 174 s, in one run before that mend. **The target of 160 s is not met.**

With this and [the changes to a giant's start](a-giant-starts-in-two-steps.md), the 13 published scenarios of sealed giants kept every promise, on one seed each. Their goodput moved by −0.0002 to +0.0011, their slowest jobs by 0.001 at most, and their ballast by under 0.1 point. The swing of `giant-fails` rose from 66 to 69 kW, and that of `giant-fails-in-a-storm` from 53 to 54 kW.

**Why stay narrow.** A job that is held back is taken to need 15% more than its limit. Once it has that, it seems satisfied until it has computed at the new limit and its nodes have reported. The corridor took that for the end of the climb, widened, and lowered its least draws. Each such low point counts for a minute, and cost up to 70 of the next minute's 333. Freeing the late feeder gained only 11 s without this.

Holding every small wish burnt 12% more on a small site in its second minute under the seal, and left hidden jobs on cards with no flags slower. Holding for 10 s still burnt that. Beside a store, whose ceiling follows the mean draw, holding nearly doubled what burnt after a known end, so it is off there.

**The narrower past.** A reading that misses nodes is too low, and took the past down by a whole bound. It now goes no lower than the whole readings did, or than the draw with the limits at their floors and the largest job at idle. On 216 nodes of small gangs, a feeder rose by 280 in its first 25 s, and by 155 with the wide past. A giant still gets the wide past, since nobody has seen how low its rests are. Like the margin that it replaces, this is an estimate, and the status guarantees nothing until a window has passed.

**Lending the room of feeders that have not started** was not built. Their nodes may be running unheard, so their hulls are not known, and the feeders that would borrow have no use for the room until the last has started.

## What stands in the way

- A feeder that waits for its gangs' slowest ranks rests 191 wide, and so has only 142 of its minute left when they speed up. Keeping it narrow would burn for as long as any feeder is dark.
- A corridor that still has far to go stays narrow while it waits for the minute, since a wider one would take its width out of the next step. After the giant's start on the full site, that burnt 90 to 165 MW for 50 s.

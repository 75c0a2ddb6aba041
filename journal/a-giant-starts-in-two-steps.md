# A giant starts in one fall and one rise

Watts here are for each accelerator of the feeder, on [the gigawatt site](a-gigawatt-site.md). The giant's floors need 127. The limits are 333 in a minute and 197 in 5 s, and a corridor at rest is 191 wide.

## The problem

On 125,000 nodes half of the giant's ranks began after 7.0 s, and the last after 18.7 s. [The last table](where-the-time-goes.md) said that the corridors must narrow and let the window of 5 s pass. They need not. The running jobs' limits can fall by 127 inside the corridor, and the giant can then rise into that room, with no window at all. The ledger counts a fall only once it has acted, so the least time is one fall and one rise of the accelerators, 0.46 s, and the 0.2 s in which the job is stored, placed and told: about 0.7 s, or 1 s with plans a tenth of a second apart.

## What each change gained

These are simulated, on one standing feeder of 864 nodes that has spent its minute. Each row adds to the one before.

| change | the last rank begins after |
|---|---|
| none | 9.6 s |
| Jobs yield for windows of any length, by a tenth and a step more than is lacking, and the plan counts pending orders once. | 1.7 s |
| A standing feeder plans ten times a second while a job waits, and warms no accelerator by crumbs while others yield. | 1.3 s |
| A limit falls in the same order as its least draw. | not timed by itself; the trace showed two orders of 0.3 s each |
| No limit rises while others yield. | the same; it ends [a livelock](bugs/a-restarting-giant-never-started.md) |

Live, on 10,368 nodes and 10 cores of a machine that was busy with other work, old and new ran alternately. The giant came 50 s into the site's rise.

| seconds from the submission | half | 90% | the last |
|---|---|---|---|
| before, two runs | 4.0, 1.8 | 6.6, 7.2 | 16.1, 13.6 |
| after, three runs | 1.5, 1.5, 1.5 | 2.2, 1.9, 1.8 | 3.1, 2.2, 2.1 |
| 125,000 nodes, one run before | 7.0 | 7.5 | 18.7 |
| 125,000 nodes, one run after, on hosts that took 12% of the time | 2.3 | 2.8 | 4.8 |

The first rank began after 0.6 s on 10,368 nodes and after 1.0 s on 125,000, before and after. The targets for the last are 2 s and 3 s, and **neither is met live**. The rest of the time is spent in calling seven tenths of the nodes for the fall and hearing them again, and then the giant's. The last 2 s of the full site were not traced.

## What failed

- **"A short window makes room soon enough by itself"** was the old rule. It cost 5 s and the time to narrow, on every site at rest.
- **Planning often only while some order had yet to act** left a job waiting up to a second after a window had moved on. Any waiting job now keeps its feeder's planner at ten plans a second.
- **Counting pending orders made a climb slower** by itself: a giant reached 88% of its cap in 480 s, where it had reached 97%. The plan saw a raised limit beside a need that was still the old one, and took the climb to be over. [The rise's entry](the-rise-waits-for-its-last-feeder.md) has the mend.

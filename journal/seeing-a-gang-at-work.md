# A cut sees a gang at work by a move of its draw

All figures are simulated unless they say otherwise.

**Problem.** A cut is confirmed only once it has room for the cards that have not been seen to compute within their limits. A limit holds back one card of a whole gang. The others draw a few percent under theirs and set no flag, so all but one of a gang's nodes read just as they would in a stall at that draw. In a narrow corridor ballast explains the reading too. [An independent tester found this](bugs/a-cut-waited-for-working-gangs.md) on a rising site.

**It was wider than the report.** We made the simulated operator wait for what a user is told, and cut 72 nodes of uneven cards on four seeds. The grants fitted after 0.9 s every time. These are the slowest of the four answers, in seconds, for gangs of 8 nodes and for one giant. A run was stopped at 25 s.

| site | cut | gangs, before | gangs, now | giant, before | giant, now |
|---|---|---|---|---|---|
| rising | 10% | over 25 | 1.35 | over 25 | 1.35 |
| rising | 20% | 22.4 | 1.85 | 22.9 | 1.35 |
| rising and standing, later | 20% | 8.4 | 1.8 | 8.4 | 1.65 |
| risen and standing | 10% | 19.4 | 1.65 | 12.4 | 1.45 |
| risen and standing | 20% | over 25 | 1.7 | over 25 | 1.55 |
| risen and standing | 30% | over 25 | 7.35 | over 25 | 3.05 |
| not sealed | 20% | 3.55 | 1.9 | 1.85 | 1.45 |
| not sealed | 30% | 19.8 | 2.55 | 2.7 | 1.65 |

A cut that bites pushes the limits down onto the least draws, so it makes any corridor narrow. With no corridor, a node whose flags had ever worked waited for a flag that its gang would never set. `deep-cut` of the published scenarios took 8.3 s.

**The limit** is about 1.15 s. A recount takes 0.9 s, and the leader's note stands for a second from when the nodes first report. A job that is in an exchange adds what is left of that.

## Options

| option | result |
|---|---|
| Count a gang as seen once any rank is flagged. | Not built. It costs no swing. But ranks need not move in step, and one working rank would vouch for resting ranks with deaf cards. One card would confirm a cut over 131,072. |
| Count a card that computed just before the cut. | Not built. It would end the wait for exchanges, but a stall that has just begun looks like one. |
| Lower every node's limit until a flag shows. | Not built. The gang slows to its lowest card, and again only that one is flagged. |
| Let the node lower its least draw by itself. | Not built. It saves a round trip, but the keeper may be giving the same room to a rise. |
| **One card of each node has a lower least draw from the keeper. The task is seen once that card's own draw has been near its limit, and also far lower.** | Built. A stall never moves, so this needs no flag. If no exchange comes, a node lowers another card's limit, and the watched one keeps that pace. |

"Far" is 15%, or nine times the sensor's noise if that is more. The highest and lowest of a few thousand noisy readings are 15% apart by themselves at a noise of 2%.

## What each change gained

| change | measured on | before | after |
|---|---|---|---|
| The move and the test. | risen gangs, a cut of 10% | 19.4 s | 2.35 s |
| The leader withdraws its note 0.3 s after there is room, unless a card reads over its limit. It waited a second from its last note. | the same | 2.35 s | 1.65 s |
| A fall from the old limit to the new one is a move. | `deep-cut` | 2.9 s | under 1.3 s |
| Tests may go beyond a bound that a step has passed already. | a hall's limit, or a curtailment with no ramp, of 20% | over 45 s | 1.65 and 1.85 s |
| A new keeper allows tests before its ledger opens. | 1,728 nodes, one of them dead, and the leader's death | 6.6 s | 4.2 s |

**What it costs.** The lower side of the corridor falls by 28% of one card's limit on each tested node, for about a second. That is 7% of the cards' draw on nodes of four, and only where the job rests. The ledger remembers it for a window, so a rise is behind by as much for a minute. A working gang is slowed for about 0.3 s.

## What failed, and wrong guesses

- The planner already lowers least draws for hidden jobs, but by one level for all. With too little room, every node would get half of the depth and none would show. So the keeper gives a test all of its depth or none.
- The first version forgot the high reading when the node's own lowered limit made the card read over it. One early node then held a giant down for a whole second, and was not even seen.
- It lowered the limit of the card that it watched, which [passed deaf cards beside that one](bugs/one-cards-test-passed-its-neighbours.md). The tables above are of that version.
- It also let a resting moment confirm a card that had read over its limit while the job worked. A high reading now counts only while all of the task's cards are within their limits.
- The older rules took the first draw that a test uncovered for the most that the job ever wants, which would pass a stall for work. They now ignore what only a test shows, unless they have found the job steady already.
- We guessed that a giant's late nodes were held down by the older probe of steady jobs. None was probed. Its ranks all drew about the floor, far under their limits. We infer that one rank's limit was still there after its restart.
- Withdrawing the note sooner for a site's first cap shifted every simulated run by a few messages. That uncovered [another bug](bugs/a-cut-stops-a-borrower.md). A first cap has no promised time, so it waits as before.
- So do the steps of a ramp. With the shorter wait there, one tested ramp beside a change of leader passed its budget by 0.2%. We did not trace why, and it may only be that near its bound.

## At full size

Live on 10,368 nodes, three cuts took 3.1 s beside the leader's death, 1.7 s beside an allocator's, and 1.6 s with no fault. That is one run. An earlier one, on a machine that stalled, had 3.0 s, 1.7 s and over 35 s.

Live on 125,000 nodes they took 3.3, 8.3 and 39.6 s, with the design as above.

- **The third waited for the giant.** A starved host had made some cards seem to hang. The site's work fell by a quarter just then, and stayed there except in the giant's exchanges. We infer that some of its ranks were left at their floors, so that no other came near its limit. The cut had room for 28,000 unseen nodes, and the giant has 32,768. A test now goes on down under the floor, and a fall and a rise there count as a cycle. With one rank at its floor, three simulated cuts took 4 to about 10 s, since the giant's cycle then takes 9 s. No limit can test a card at that pace. Only the throttled rank knows sooner that the gang computes.
- **During the second, the giant was slowed for 3 s.** A node lowered its limit on the strength of an old reading, while others' limits still held the gang down. It now needs a present one.
- **The second also waited for five recounts that stuck** for 4 s, after their primaries had changed twice. That is not traced.

Neither change had been run at that size when this was written.

## What stands in the way

- Within about a fifth of the floor, a limit cannot be lowered far enough for a move. The cut then waits for each gang's next exchange, and has so little room that it needs nearly every gang. `TestACutToNearTheFloorsIsOnTimeBesideWorkingGangs` is expected to fail. Means over several readings could tell a smaller move.
- A gang that one rank holds at the floor's pace is seen only by its cycle: see below.
- Beside a failover the tests cannot begin until the new primary's recount has ended, which adds about a second.

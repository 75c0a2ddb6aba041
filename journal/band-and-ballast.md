# The swing as a band, with ballast

[The anchor and the envelope](anchor-and-envelope.md) replaced this design.

All figures are simulated. A name such as `g64` is a generated site, by its seed.

## The problem

The [line and ramp](line-and-ramp.md) bounded only rises. A checkpoint that many jobs take together swung by 9.1 U, slow jobs in step by 8.6 U, and a site with one dominant job got no help.
No limit can stop a fall.

## The band

The promise is about any minute, so the allowed range follows directly from the last minute's extremes. Keeping that for the whole site would put telemetry, with its lag of 1.5 s, inside the loop. So each
feeder keeps its own part from its own nodes. That is too strict by up to the root of the number of feeders, and the leader hands back what it has seen go unused.

This replaced the line, the ramp's allowance and a special rule for giants.

## Ballast that reacts, or ballast set ahead

The reacting design, in 383dcdb, burns only once the draw has fallen. The other sets a least draw ahead of the deepest fall that could come before an answer acts.

| site | reacting | set ahead |
|---|---|---|
| `g64` | 5.20 U, 2.3% ballast | 2.46 U, 7.5% ballast |
| `g62` | 4.74 U | 3.02 U |
| `g7` | 4.63 U | 3.56 U |
| `g72` | 4.07 U | 2.90 U |
| `dominant`, with 1 MW allowed | 1.89 MW | 0.79 MW |

Reacting burns a third as much where it matters, and breaks the promise, so it lost.

## Wrong guesses

- **Ballast hid the jobs.** A card that burns up to its limit reads the same whether its job computes or rests, and the estimator learnt false rhythms. A task of eight cards now keeps one as a witness, and
  a smaller one keeps a gap under its limit.
- **Ballast raised the band.** It lifted the highest draw, which lifted the bottom, which asked for more ballast.
- **Admitting jobs greedily made a staircase.** Each batch used the whole budget at once, and the next waited a full minute.
- **Stalled jobs resume at once,** sooner than any offer can answer. They are now held to a level at which all fit under the top. That level first oscillated with a period of 1 to 2.5 s, because a job that
  was held to it passed for one that needs no more. It also left out each job's shift, which is about +0.2 under a slack cap, so ballast could not reach the bottom. Mending both took `g7` from 3.59 to 1.76 U,
  `g72` from 3.84 to 2.50 U and `g62` from 3.87 to 2.93 U.
- **The gap under the limits can be wider than the band.** In `storage-stall` it is 436 kW on a feeder whose part of the budget is 476 kW. The draw sank under the bottom, which lowered the top, which lowered
  the limits. Stalled jobs may now resume at up to 0.97 of the budget where the gap needs it.
- **A start that was overdue from the first never became late,** since its forecast kept moving. The demonstration fleet then resumed at full limits, and swung by 3.08 U.
- **A failover counted a feeder's jobs twice** for a moment, and a band keeps its widest budget for a minute. A burst of starts with a failover swung by 2.83 U, and by 2.43 U once mended.
- **Telemetry that overtook older telemetry** left a feeder with no part of the budget.

## Margins

On the fifteen generated sites that were hardest, a bottom at 0.85 of the budget broke two and 0.8 broke one, for somewhat more ballast. Providing for 0.9 of the worst recent surprise, where it was 0.6, took
`storage-stall` from 3.03 to 2.80 U. Both stayed. Not counting ballast against the ceiling of jobs in step moved goodput by under 0.001, and left none of 68 sites broken.

Those margins then cost `rough-surge` 1.9% in ballast and took it from 0.987 to 0.979. Its four feeders each kept a margin for a miss that they seldom have together, so the bottom now goes by up to 0.92 on
a site with many feeders. That broke `storage-stall` on one seed of five, at 3.03 U, so the whole margin returns after a fall that chance cannot explain. It then swung by 2.56 U at most.

## Found by the runs at full size

- **A delay that kept 0.75 of the limit** took half a minute to break the lock in `twins-locked`, which swung by 4.57 U. At 0.55 to 0.65 it swung by 2.2 U. But slow jobs want more: `slow-sweep` broke at 0.45,
  and `g10451`, with a period of 27 s, went from 6.3 U at 0.45 to 3.1 U at 0.85. The part now grows with the period.
- **Idle cards burnt first,** since they draw least. Their ballast does not end when jobs resume, and `cold-start` swung by 3.6 U in its first minute. They now burn last.
- **Sensors that average over a second** made a site burn 14% of its energy, and swing by 3.17 U where it swung by 1.24 U with no ballast. Such nodes now burn none.

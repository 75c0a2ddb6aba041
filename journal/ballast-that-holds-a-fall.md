# Ballast that holds a fall

All figures are simulated. The tests are in `internal/lab/sim/fall_test.go`.

## The default budget no longer shrinks under it

**The problem.** 3 U goes to 0 as jobs end. Ballast that held their place came down by what was left, which could take hours. A rule that shed it in five minutes applied only if no job waited, and broke the budget that the status showed. A dip of a few kilowatts at the last large job's end broke it too.

| option | what it does |
|---|---|
| Keep shrinking | Hours of ballast for a large job that waits, and four open bugs. |
| Always come down by the earlier budget | Not built. Every site whose largest job ends would pass the 3 U of the promise, where today it keeps it for a few minutes of ballast. |
| Keep the earlier budget, and use it only where the ballast is over 20 times the 3 U that is left (chosen) | Every run that kept 3 U with less ballast than that still does. Ballast lasts half an hour at most. |

The shedding rule is deleted. The status and the verdict go by the kept budget while ballast of over half a budget burns. The verdict names it and says `excused`, and `swing_units` stays in the U of the jobs that run, so nothing is hidden. This does not make the promise true in its own words, and [no design can](limits-of-three-u.md#1-work-ends-and-nothing-replaces-it).

| site | before | after |
|---|---|---|
| One feeder of two empties, and one small job is left | 57 kW went out in one step | 34 to 66 kW in the worst minute over six seeds, under a kept budget of 86 kW |
| The queue is cancelled, and one small job is left | shed in five minutes, over any budget | within the kept budget |

The second of these first came down as a staircase: the history lets a whole budget go at once, and then holds it for a minute. The bottom now falls at a steady rate.

## A cut under ballast

A cut released the bottom, so that nothing is burnt to undo it. With ballast in place of ended jobs, all of it went out in 0.3 s, though the new cap had room. The band now keeps its history when the running jobs fit under the new cap. Its bottom never passes the limit, so the cut takes only what is over it.

| option | seeds over 3 U | worst |
|---|---|---|
| before | 6 of 6 | 12.8 U |
| no release, and all highs lowered by the highest's excess over the cap | 2 of 6 | 3.09 U |
| no release, and no high lowered (chosen) | 0 of 16 | 2.69 U |

The verdict allowed a cut only for what the jobs could use. It now also allows for ballast that the cut forces out.

## An ended job's draw was burnt twice

Under an operator's budget no job counted as large, so the allocator did not hear of its stand-in, and had the idle accelerators burn the same watts. The feeder took that spike for a lost minute, and forgot the highs that its ballast held. A job now counts as large if its draw is over a fifth of the budget, and a feeder whose ballast replaces ended jobs forgets nothing.

These are 24 seeds of two jobs that each draw 1.35 times a budget of 20 kW:

| option | seeds over the budget | worst swing |
|---|---|---|
| before | 24 | 69 kW |
| the two changes above | 7 | 26 kW |
| and a stand-in at the mean over the cycle, not the compute draw | 6 | 23 kW |
| and instead a least draw under the exchange's, kept for the end (chosen) | 5 | 22 kW |
| and also a least draw that lets the job fall half as far | 1 | 24 kW |

The last was not kept. It cost one giant job on its site 0.0015 of goodput over four seeds and 0.013 on a fifth, with 0.2 points more ballast. What is left is the dip before any write can act, and has a row of its own in the known issues.

## A stall of very quick jobs was underfilled

The claims of such jobs understate how often they compute, and the forecast's bias made up for that with 22 kW. The bias outlived the draw, so the feeder held 173 kW where it believed that it held 185. While over half of the jobs are stalled, a positive bias now goes within 0.3 s, but never under what the readings bear out. The draw is at the bottom 1.2 s into the stall. The onset is as it was: 3.6 to 4.7 U over six seeds, against 3.9 to 4.6.

My first version went by the stall's alarm times all the paused jobs. On sites whose jobs mostly rest, that wore the bias away with no stall, and two tests of what jobs are told failed.

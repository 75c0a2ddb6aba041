# What it would cost to mend each open bug of the swing

A developer (a model) went through the rows again, after [their proofs were challenged](limits-under-challenge.md). A fix had to be small, mend its whole kind, cost `halvard` and `rough` no goodput, and keep the mean ballast of generated sites within 0.2%. None did. All figures are simulated, and single runs unless they say otherwise.

## Measured again

| row | fix | cost |
|---|---|---|
| Power returns from the floors. | The band alone brings it back. The test's site swings by 2.34 U. | Every site begins at its floors. Cut to one feeder, `halvard` falls from 0.972 to 0.894 and its slowest job from 0.96 to 0.81, and `rough` from 0.927 to 0.840 and from 0.82 to 0.62. They swing by 2.43 and 1.57 U, with no ballast. |
| Long pauses pass the credit. | No delay is ordered beyond the credit. | With no ballast, a lock stays at 4.38 U where it comes to 2.15, and its goodput is 0.950 for 1.000. With ballast, a short run of a shared checkpoint did better: 0.986, 2.18 U and 7.2% ballast, for 0.961, 2.49 U and 7.8%. But a pause that is longer than the credit is then not put in shifts, so ballast goes on filling it. The test's job also still lost 12.7 s, on a credit of 9.6 s. |
| Very quick jobs stall. | Readiness may burn 2.1% of the energy, not 0.7%. | The eight worst of 66 such sites swing by a mean of 3.28 U for 3.41, and five still break. They burn 1.81% for 1.68%. |
| The same. | Each node is told how long its raises truly take. | Nothing is gained: 39 such sites swing by a mean of 2.43 U for 2.42. |

The last was my best guess. Three of the four sites that broke have cards that take 150 ms longer to raise than to lower. A node times only limits that bite, so most nodes there believed in 110 to 160 ms, and wrote their stand-ins too late. I gave them the true figure before building a way to learn it. Seed 831507 went from 3.42 to 2.70 U, and seed 810124 from 2.89 to 3.37 U.

Seeds 5156 and 810124 are this row: each swings by 2.9 to 3.5 U from one build to the next. Seed 704881 swings by 3.78 U, and is the row of dips in the compute phase.

Of seeds 820001 to 820300, only 820258 broke the promise, by 3.13 U. It too is a stall of quick jobs on cards that are slow to raise.

## A narrow band climbs slowly

The fault search found a feeder of two nodes whose jobs were still slow two minutes after its faults had ended (`TestRatedSearch`, seed 2010957). A band rises only as its lows do, so one that holds jobs down is filled to half a budget under its top. With two jobs, the dip at an edge passes that fill by nearly a third of the budget, which is about all that the fill would gain. The site of 4 nodes below rises by a fifth of its budget in a minute, and that of 40 by about two fifths.

Filling to a quarter under the top was not kept, since larger sites pay for it and gain no speed. Each site here has its cap doubled under an operator's budget, with sealing off. A cell gives the means of three seeds: goodput, swing in budgets, ballast and slowest job.

| nodes | half | a quarter |
|---|---|---|
| 4 | 0.835, 1.11, 8.2%, 0.80 | 0.885, 1.10, 11.5%, 0.85 |
| 8 | 0.847, 0.91, 8.1%, 0.81 | 0.880, 0.92, 11.5%, 0.84 |
| 40 | 0.873, 0.96, 6.2%, 0.83 | 0.873, 0.85, 10.9%, 0.83 |

[A fill that goes by the dips that are seen](narrowing-by-the-undershoot.md) came later. The smallest site also passes its budget, which is less than one job's swing. [The corridor](../docs/concepts/corridor.md) is meant for such sites.

## One card's limit does not show a newcomer's swing

The challenge said that a large newcomer need not be slow beside a small job, since raising one card's limit shows its exchange. It does, but that is not its swing. A gang moves at its slowest card's speed, and the others draw what that speed needs, and no less than in an exchange (`TestFasterAcceleratorsDrawNoLessThanInAnExchange`). With 63 cards at 650 W, the free card of a job that goes between 2,000 W and 900 W draws 900 W in both phases. So does that of a job that always draws 900 W, and adds nothing to U. Either must rise by 38 kW over idle before the two differ, so [the proof](limits-of-three-u.md) holds with this twin. This was reasoned, and not built.

A real card may instead finish its work at full power and then wait, which would show the swing. That needs hardware to tell. A stated or remembered swing would still help the jobs that have one.

## Not tried again

| row | why no fix is left that costs less than the bug |
|---|---|
| Jobs wait for their quota. | Not counting them [saved 16% of the energy, and took the swing from 2.5 to 5.8 U](swings-that-stay-open.md). That only moves the site into the next row. Running them in place of the ballast would break the quota. |
| Work ends with nothing queued. | Holding every fall [burnt 20% of the energy](swings-that-stay-open.md) over a quarter of an hour, and has no end on an empty site. |
| Ballast holds a fall with few jobs left. | Coming down by the 3 U that is left [takes a time with no bound](limits-of-three-u.md). |
| A sweep ends in one instant. | Only a least draw that is already in force can help. It would burn through every exchange, or cost every card of every site two more writes a cycle. |
| The first jobs swing little. | Taking new jobs to be gentle [cost ordinary sites 0.09 of their goodput, and left 6.0 U](swings-that-stay-open.md). |
| Jobs dip while they compute. | The draw cannot tell a dip from an exchange. Going by the shallowest step would make healthy sites burn, so it needs another source of readings. |
| Very quick jobs take a checkpoint. | Readiness for the deepest rest [mended one seed, and made eight worse](swings-that-stay-open.md). |

## Measured after the drains were mended

These rows were run again on 35a30e8c, and no fix was tried for them.

| row | seeds over the budget | worst | what the trace shows |
|---|---|---|---|
| The last jobs of a drain | 13 of 14 | 21 U | The draw rises by 3 to 4 kW just after the last end, when 3 U is 0.6 kW. |
| Hundreds of jobs end at once | 5 of 7 | 3.95 U | It dips by 55 kW for the 0.2 s before the stand-ins act. |
| Large ends on slow cards | 6 of 50 | 1.11 budgets | |
| A slow sweep on small feeders | 1 of 7 | 3.10 U | |
| A sweep resumes beside quick jobs | 4 of 7 | 3.99 U | |

A least draw that follows each compute phase would make an end need no write, and is the next thing to try for the first two.

Of 75 generated sites that drain, the referee failed none on 35a30e8c, nor part of the way through [the fixes for drains](bugs/drain-of-many-feeders-passes-the-swing.md). With no allowance for ends, three and then five passed 3 U, by up to 4.2 U. Ballast was 23% of their energy both times.

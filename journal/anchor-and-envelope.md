# The swing: an anchor, an envelope, and standing in

All figures are simulated, by the referee, on one seed unless they say otherwise. A bare number such as 11807 is a generated site, by its seed. A name that ends in 4 is that scenario cut to a quarter.

## The problem

[The band](band-and-ballast.md) was made of the last minute's measured extremes, its own ballast included, and one least draw served a whole feeder. So ballast lifted the high, which lifted the bottom, which asked for
more ballast: site 30123 burnt 19% for its whole run. Readiness for a stall was burnt in every exchange, so 500 healthy jobs with short periods burnt 9.6%, and still broke the promise when they did stall.

## The design

The old design is in c5e4e74, and `band-and-ballast.md` has its own mended faults. Three more patches to it had mended only some sites and made one worse, so I did not mend it further.

**One fill in place of one least draw.** Each job's least draw is r + F × (c − r). The feeder then draws Q + S × (F + (1 − F) β), where β is the part of the swing that is computing. That is linear in F, so the lowest F has a closed form and
the highest level is one bisection. The gauges of ballast, the "stalled" mode, the "resume" level and the gap that each card kept all went, because paused jobs simply count as possibly computing.

**Errors are kept in β, not in watts.** The measured total is compared with the predicted total, ballast included, and the miss is divided by (1 − F) × S. So ballast cannot hide a lock, and a node need not be able to tell ballast from its job.

**The anchor** bounds the top, and ballast counts against the top.

**Standing in** is a least draw that is written ahead of each start, on tasks of every size, at the job's opening draw.

| | c5e4e74 | first version |
|---|---|---|
| 500 healthy quick jobs | 0.7 U, 9.6% | 2.0 U, 0.07% |
| `short-stall` | 5.2 U, 11.6% | 3.7 U, 2.4% |
| 64 (a stall) | 2.4 U, 8.0% | 2.7 U, 2.5% |
| 11807 | 3.9 U, 10.9% | 3.0 U, 0.2%, and 0.015 slower |
| 92 sites with stalls and sweeps: broken, mean ballast | 6, 1.31% | 4, 0.41% |

**Readiness by each job's edges, against one least draw for the feeder.** With standing in switched off, 240 quick jobs swing by 5.9 U in a stall, and with it by 2.5 U. It burns 0.06 to 0.2% while they are healthy. The one least draw of c5e4e74 burnt 9.6% and did not keep the promise.

## What the first version got wrong, and what each mending gained

| seen | cause | cure, and its effect |
|---|---|---|
| 11807 ended the first half-minute 10% under its anchor | Room for surprises was kept while power returned, so the lows never rose. | Returning power ignores its dips: 0.892 to 0.907. |
| It then burnt 5% | Unknown jobs claim their peak, so the anchor was too high when the first highs were recorded. | What the jobs really draw bounds the anchor, and highs are forgotten while power returns: 5.1% to 0.5%. |
| 505 and 382 dipped in the middle of a stall | A delay put a stalled job at its floor, and a striped job's level was worked out from a draw of nearly nothing. | No delay while paused, and no leeway in a stall: 3.4 to 2.2 U, and 2.9 to 2.3 U. |
| 3151, 3191 spiked as a stall ended | On a small site the paused jobs became "usual" within the stall. | The usual is frozen while the alarm stands: 3.4 to 2.3 U. |
| 3647 fell by 60 kW as the fill reached 0 | A checkpoint draws less than an exchange, and any fill at all hid that. | A paused job's least draw goes in steps: 3.6 to 1.8 U. |
| `slow-sweep` ended before its ballast was up | The look ahead was 250 ms for a 25 s cycle. | It grows with the cycle: 3.1 to 2.6 U. |
| A lone large job never rose | A band rises only as its lows do. | Dips are filled while the band binds: 0.275 to 0.304. Filling to 0.3 W under the top in place of 0.5 gained nothing on 35 sweeps, and burnt a third more. |
| Sweeps submitted in the first minute waited for its end | The ramp remembered the rise from the floors. | It forgets that: 0.8988 to 0.9012 on 35 such sites. |
| `twins-locked` burnt for 20 s after its lock was broken | The delays' own dip was remembered as a surprise. | No bottom is held through an abrupt scattering: 0.66% to 0.40%. `rough-twins4` went from 2.3% to 0.6%. |
| `many-small` burnt for a minute after a cut | The share falls before the leader's advice does. | No bottom is held for 4 s after a cut: 0.46% to 0.09%. |
| Two stalls 5 s apart swung by 5.2 U | Delays that were owed all began as the second ended. An independent check found this. | They are dropped: 2.5 U. |

## What failed

- **Counting on the level to take up a foreseen fall** cut the ballast of `giants-limit4` from 3.3% to 1.7%, and broke its budget at 0.3, 0.4 and 0.7 of the headroom. Watts are held and not drawn at a giant's edges. So `giants-limit` misses its 1%.
- **Raising a delayed job's limit with the fill** oscillated at 2 Hz. A slower pace of delays did the same job.
- **Slowing the level's rise in proportion to the fill** fed itself: the others could not take up a giant's watts, so the fill stayed. It now goes by the square.
- **Learning the usual error as a variance** let one lock saturate it for half a minute.
- **Shaving for striped jobs** did not narrow `giants`. Its dips are at the edges, where 36032d4 took finer stairs.
- **Taking every job to be computing for 3 s after an outage** cut the first second's rise by a quarter, and was not kept, since cards then stayed at their floors too long. The cause was elsewhere: see [the last section](#five-more-causes).

## How much to spend on a stall that may never come

A cushion on the quickest jobs closes what standing in leaves. Half a cushion keeps no promise, so it is all or nothing. With up to 1.75% allowed, healthy `rough-surge` burnt 0.85%. On 24 exposed sites with a stall,
0.5% and 1.75% gave the same mean ballast, and the worst swings were 3.04 and 2.80 U, which is within the noise of one site. Site 62 needs about 4% and is not kept at either. c5e4e74 kept it, for 5.9%.
The default is 0.5%, the status warns, and `splay swing ready on` buys the rest. With it, site 62 swung by 2.64, 2.77 and 3.06 U on three seeds, against 3.07 to 3.30 U without, on an earlier revision.

## Several feeders

Each feeder has 1/K of the budget and 1/√K of the wobble. The leader used to hand back the difference between the feeders' extremes and the site's. It now sends one number: the part of the feeders' peak deviations that cancels in their sum.
A feeder that widened its band by its own newest deviation let a giant's edge through before the leader knew, so that widening rises slowly and covers only jobs that are not striped.

That was not enough for 64 feeders. A live run of 50,000 healthy nodes burnt 3.4%, and small sites of many feeders showed why. Each feeder kept room for its own forecast's errors, which cancel as its wobble does.
Two paused jobs were enough for its alarm. And a fill narrowed its wobble, which took away the room that would have made the fill needless.

| ballast, on one seed | 16 feeders | 32 | 64 | a slow sweep in step on 16 feeders |
|---|---|---|---|---|
| c5e4e74 | 0.08% | 0.63% | 2.9% | |
| before | 0.87% | 2.7% | 7.2% | 2.3 U |
| the alarm goes by the feeder's own wobble | 0.76% | 1.4% | 5.0% | |
| and its errors cancel | 0.19% | 0.34% | 2.8% | |
| and its bottom is lower by its wobble | 0 | 0 | 0.02% | 3.6 U |
| all three, only while the leader says that the site is steady | 0.04% | 0.02% | 0.09% | 2.9 U |

The last row did not last. Live, 50,000 healthy nodes burnt 7% from their 28th second, and 125,000 burnt 14% after a cut. It had three faults.

- Steadiness went by the site's falls, and a healthy site that is not shaved falls by 2 U, which was past the bar. Lapsed nodes did the same.
- Each feeder's bottom followed its own highs. With a band that is narrower than the wobble, the bottom climbs to the mean and beyond.
- Burning takes grants from the jobs that compute, so their own draw falls and more is burnt. The allowance was measured, and a fill took it away.

So on a site of many feeders the bottom is now at most the feeder's own mean, less 2.2 of its U while the site is steady. No high can lift that, and burning lowers it. Steadiness goes by the sum of the feeders' dips
under their means, ballast left out, so a fill cannot hide a lock and the leader needs no notion of a cut or a lapse.

| goodput, ballast | before | after |
|---|---|---|
| 8,192 jobs on 32 feeders, with churn and a cut | 0.9635, 2.28% | 0.9679, 0.01% |
| 1,280 jobs on 64 feeders: a slack cap | 0.9972, 1.03% | 0.9994, 0.02% |
| 20 of their nodes cut off for 2 s | 0.9636, 2.17% | 0.9712, 0 |
| all in step at the start | 0.9574, 6.72% | 0.9696, 1.73% |
| a stall of 10 s | 0.8351, 10.7% | 0.8322, 11.9% |

Dropping the band's bottom altogether there, for the mean less 0.3 U, burnt less and swung by 3.4 and 3.8 U on slow sweeps that otherwise held. I also worked through keeping the band's history at the leader, and
moving watts of band between feeders. Both need a reference for each feeder that survives a change of leader, and neither was built. What is left: a slow sweep in step on 20 small feeders swings by 2.9 to 3.3 U.
No feeder can see its part of the dip, and the leader's word comes half a second late.

**The top had the opposite fault.** A burst of starts pins every feeder at its top, where nothing cancels, so the allowance for wobble became a rise of the whole site.

| a burst of 42% more jobs | 8 feeders | 16 | 64 |
|---|---|---|---|
| c5e4e74 | 0.9509, 2.3 U | 0.9523, 2.2 U | 0.9489, 2.0 U |
| before | 0.9537, 2.9 U | 0.9530, **3.4 U** | 0.9400, **3.8 U** |
| no allowance at a top that holds the jobs down | 0.9478, 2.5 U | 0.9461, 2.4 U | 0.9383, **3.8 U** |
| and margins for surprises shrink by √K there | 0.9492, 2.3 U | 0.9494, 2.2 U | 0.9420, **3.0 U** |
| and the allowance goes twice as soon | 0.9490, 2.2 U | 0.9489, 2.2 U | 0.9417, 2.0 U |

The third row's swing was a dip: each feeder kept room for its own new jobs' surprises. Applied with no starts too, the rule left `twins-locked` at 1.3 U on two seeds of five, so it begins only with a start.

## Faults in a stall

An independent check drew small sites with one or two stalls and a controller's fault in the first. Of 60, c5e4e74 broke the swing on 16, and this design on 6. Three causes were mended: shares that moved between
feeders were taken for a cut, a controller that had just started began a band before it was told the last one's extremes, and locks were given up for lost from 1.5 budgets, which is 2 again.
Of 100 such sites 8 still broke, by 3.05 to 4.5 U.

I had put those down to the ends of the first cycles, but the dips were at the starts. A job that was to be delayed went to its floor just before its start, and so lost its ballast, while the others had yet to rise.

| when a delay begins under a fill | sites that break | the worst |
|---|---|---|
| just before the start | 7 | 4.0 U |
| its ballast goes in the 0.8 s before, job by job | 7 | 5.0 U |
| 100 ms after the start | 2 | 4.0 U |
| from 50 to 350 ms after it, job by job; kept | 3 | 3.3 U |

A job whose swing is a fifth of the budget still begins before its start, or its own fall is the dip.

On one seed in three, `rough-twins` then swung by 12.9 U for two minutes. Jobs that a delay held at their floors looked paused and dropped it, so part of the lock stayed. Each abrupt scattering of that part made a dip, which excused the next.
A delay that has begun is now kept, and only a lock that is two budgets wide is broken abruptly. With a bar of one budget it still swung by 9 U or more. Allowing one abrupt round in 30 s left 5 U on all three seeds. Only that scenario at full size shows this, and no test does.

Sensors that give a second's mean keep a margin of 0.2 W. It buys little: on 14 seeds of a site with a faint swing, 2.13 U in place of 2.18, for 0.001 of goodput.

## Five more causes

| seen | cause | cure, and its effect alone |
|---|---|---|
| 40128: a gentle sweep rose by 3.6 U | A new job's first readings are of idle cards. They were taken for its exchange, so its swing was four times too large. | A task's levels are forgotten when it first works: 2.5 U. |
| 40734: a dip of 4.4 U in a stall | A start's wider budget let the bottom down. But the minutes that begin after the start hold that low too. | It is for the rise alone: 2.8 U. With the last cure, 300 sites that stall burn 1.51% where they burnt 1.38%. |
| The first second after a blackout rose by 5.3 MW | The jobs of a node that asked with no lease counted as just started, and the top makes room for starts at once. | On a quarter of that site, 1.75 to 0.81 MW. |
| Ballast of 6 to 10% for 40 s after some cuts | The leader's word lowered the highs, and then new ones were recorded before the draw fell. | Highs follow the draw while the bottom is released: none. |
| `dominant` fell by 3 MW in its 48th second | The large job's probe took every watt, and the level was slow to come back. | No probes under an operator's budget, which does not go by U. |

**The onset of a stall** is two to three times as deep as the nodes' own estimate. Part of that was the band's doing: at the alarm the level fell at once, and a lower limit acts before a least draw does.
These are 33 runs of the 11 most exposed of 301 sites that stall.

| | runs that break | mean swing | ballast |
|---|---|---|---|
| before | 10 | 2.61 U | 1.29% |
| expect the whole fall, as if nobody stood in | 8 | 2.58 U | 1.32% |
| that, and an alarm at half the evidence | 4 | 2.47 U | 1.46% |
| the level falls by 0.7 a second at most; kept | 5 | 2.53 U | 1.29% |
| that, and the quicker alarm | 5 | 2.48 U | 1.37% |

**Dips of a tenth of a second at a giant's start** broke `giants-limit` on one seed in three. The band answered the foreseen rise with a lower level and a higher fill. The level fell at once,
and the fill needed watts that the giant had just taken. These are eight seeds of `giants-limit4`, whose budget is 0.82 MW.

| | seeds that break | the worst | ballast |
|---|---|---|---|
| before | 3 | 0.90 MW | 4.1% |
| more fill while watts are handed over | 5 | 1.00 MW | 5.1% |
| room for the giant 60 ms sooner | 3 | 0.90 MW | 4.1% |
| a band that is narrower by 0.15 | 3 | 0.91 MW | 5.2% |
| the level falls by 0.3 a second at most | 0 | 0.82 MW | 3.8% |
| no room for a rise that the grants already bound; kept | 0 | 0.73 MW | 4.0% |

**What a thousand fresh sites then showed.** Five broke, by 3.1 to 3.5 U, each in its own way. On 50853 the cards burnt less than was forecast. That is no error in β once every job rests, so only the slow bias corrected it.
It now raises the fill at once, which took that site from 3.47 to 3.00 U, and the 100 sites with a fault in a stall from 3 breaks to 2. The others are left. 50953 is a stall's onset. 50646 has gangs whose compute phase dips under
their exchange, so their true swing is more than the one that U is made of. 50097 is a gentle lock whose edges are not seen. 50800 went on rising for three seconds after its last start.

**What got worse.** `rough-twins` fell from 0.976 to between 0.963 and 0.974, and burns 1.7% where it burnt 1.2 to 1.5%. After its lock is broken the top holds the site under the cap for a minute or more. Beginning delays before the start again
gave back 0.003, and so did lowering the highs only after a cut. But the first breaks more stalls, and the second left `twins-locked` at 1.3 U on one seed of three. Both gains are about the size of that scenario's noise.

**Tried and dropped.** Stairs for every job whose swing is over a fifth of 3 √N mean swings took `giants` from 6.3 to 5.3 MW over two minutes, which is far from 3.29, and changed nothing at a quarter of its size. Letting the shaving go
a quarter of the band lower, and starting it afresh after an outage, moved `halvard-surge` by less than its noise, which is 0.1 U. Letting the fill down twice as fast saved a sixth of `giants-limit4`'s ballast and widened the twins' swing.

## The rules in detail, as of 0.6.0

Each feeder acts on its own nodes' readings, so no feedback waits for the leader's telemetry. While that is over 4 s late, the feeders do not count on their wobbles to cancel, and more ballast burns. Nor do they count on that after they have dipped together, as under a slow sweep in step. Every allocator keeps a copy of each feeder's last minute, so one that takes a feeder over holds the same band.

The leader shares the budget among the feeders by their running jobs. A feeder whose telemetry does not reach it has its part by the jobs that are placed there, and counts with the swings that were last seen of it.

A feeder's band is narrower than its part of the budget, to leave room for dips that are quicker than ballast. It narrows further for about a minute after such a dip has gone well under it. Under a budget that you set, the feeders also stop counting on their wobbles to cancel as the site's swing nears that budget.

A budget that you set can be less than one job's swing. Ballast then fills the jobs' exchanges, so that they can compute as fast as the cap allows. Where a feeder's jobs each swing by over half of the budget, it serves no delays, since one would break the budget. Those jobs may stay in step, at the cost of more ballast.

A job with no hook may have two lows that could each be its exchange. Its swing then goes by the shallower, if its draw comes down to that once in a cycle and stays for a good while.

splay burns up to 0.7% of the energy to be ready for a stall, where that is enough. Where a stall would take over a third of the default budget before any answer acts, it fills up to 70% of every exchange at all times.

New agents cannot see the swing of a job that is at its floor, so they lift a few jobs at a time above the others, and the budget grows as those show theirs.

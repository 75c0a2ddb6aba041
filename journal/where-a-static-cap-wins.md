# Where a static cap still wins

**The problem.** Of generated sites 820001 to 820300, a static cap keeps its promises on 245, if every job counts as swinging from floor to peak in a minute with a start. splay is over 0.01 of goodput under it on 6, and has a job that is 0.05 slower on 11. All figures are simulated single runs. **Of the changes below, the product has the bound on what a job gives up, and one change from each of the last two sections.**

| cause | seeds (820...) | miss |
|---|---|---|
| The market lets a fast job fall to the mean job's static speed. | 005, 024, 062, 108, 133, 247, 297 | a job |
| A sweep arrives, and waits while running jobs take each rise of the band. | 027, 060, 208, 265 | goodput |
| A sweep arrives, and the band climbs by only about half a budget a minute. | 058, 116 | both |
| A job of 64 s spends its first seconds rising from the floor. This was not traced. | 125 | a job |
| A shared checkpoint is probably put in shifts. This was not traced. | 300 | a job |

On 027, 058, 060 and 208 the static cap swings by 3.3 to 6.2 times the jobs' true U, which splay's own promise forbids.

## A bound on what a job gives up

| change | `rough` on one feeder, three seeds | worst lag on the market's seeds |
|---|---|---|
| none | 0.9274, 0.9267, 0.9270 | 0.083 |
| A job yields at most 0.04 of its own static speed. | 0.9270, 0.9265, 0.9267 | 0.054 (three seeds) |
| At most 0.03. | 0.9266, 0.9262, 0.9261 | 0.039 (all seven) |
| 0.03, and `priceDoubt` 0.3 | 0.9268, 0.9262, 0.9267 | 0.025 (133 alone) |
| 0.03, and `caution` 0.2 | 0.9271, 0.9268, 0.9268 | 0.052 (all seven, with the yielding below) |
| 0.03, and `caution` 0 | 0.9270, 0.9266, 0.9272 | not run |
| 0.03, `priceDoubt` 0.3, `shiftDoubt` 0.02 and `caution` 0.3 | 0.9274, 0.9268, 0.9269 | 0.046 (133 alone) |

In every row `rough` swings by 1.1 to 1.4 U with no ballast, and its slowest job runs at 0.79 to 0.83. The fifth row is the commit "Bound the speed that a job gives up to the others". It was taken out because `TestARampKeepsTheSwingBudgetThroughAChangeOfLeader` swung by 60.4 kW with it, where 60 are allowed. It came back once feeders [left more margin under an operator's budget](narrowing-by-the-undershoot.md), with which that test passes.

## Arriving sweeps

The band fills to 0.81 of the budget, but starts may take only 0.7. Each cell is goodput less the static cap's.

| change | 027 | 058 | 060 | 116 | 208 | 265 | worst true swing | most ballast | slowest job |
|---|---|---|---|---|---|---|---|---|---|
| none | −0.021 | −0.073 | −0.026 | −0.015 | −0.042 | −0.029 | 2.37 U | 0.12% | 0.82 |
| A band that holds jobs down is 0.1 wider. | −0.051 | −0.079 | −0.042 | −0.011 | −0.039 | −0.051 | 2.70 U | 0.25% | 0.84 |
| It is filled to a quarter under its top. | −0.046 | −0.070 | −0.027 | −0.014 | −0.042 | −0.050 | 2.37 U | 0.51% | 0.84 |
| `entryDepth` is 1.2. | −0.001 | −0.068 | −0.011 | −0.015 | −0.036 | −0.013 | 2.34 U | 0.14% | 0.83 |
| `admissible` is 0.85. | 0.000 | −0.070 | −0.010 | −0.015 | −0.007 | −0.008 | 2.34 U | 0.15% | 0.84 |

My first guess was that the band climbed too slowly. A higher draw only left less room for starts.

The commit "Let running jobs yield the band to queued ones" gains as much as the last row. It was taken out because `TestGentleJobsGoOnFillingAnEmptySiteWithinThePromise` swung by 4.26 U. That was no chance. An empty site was filled with 30 jobs that compute at 2 kW, and burnt almost nothing:

| exchange | without yielding: goodput, swing | with it |
|---|---|---|
| 1,400 W, three seeds | 0.684, 2.56 to 2.62 U | 0.724, 4.17 to 4.42 U |
| 1,200 W, two seeds | 0.719, 2.53 to 2.55 U | 0.738, 3.07 to 3.53 U |
| 900 W | 0.745, 2.47 U | 0.748, 2.44 U |

The slowest job ran at 0.97 to 0.99. The likely cause is that yielding takes limits under gentle jobs' exchanges, which hides their swings, so that starts get the budget of jobs that swing from floor to peak. So it gains most just where it breaks the promise.

Both commits were also run on 31 of the sites from seed 840001 that had missed. All 17 that were over 0.01 under the static cap stayed at 0.010 or more, and 19 still had a job that was over 0.05 slower. Jobs waited for more than 0.005 of the site's time on only one of the 28 that were examined. Most of the 17 have a sweep arrive, which a static cap takes in one step: before the swing is judged, or by more than the true 3 U. What splay loses there is the ramp itself, so yielding was left out.

## Fresh seeds

With both commits, seeds 830001 to 830061 had no miss of goodput and one slow job (830053, by 0.107) among the 43 on which the static cap held. But 830004 swung by 6.23 U, 830027 broke splay's own verdict, and the mean ballast was 0.33%. None of those was traced.

With the bound alone and [the narrowing band](narrowing-by-the-undershoot.md), none of 70 sites from seed 860001 broke a promise. Their mean goodput was 0.947, and their mean ballast 0.18%. The static cap held on 61. One of those missed in goodput (860059, by 0.046), and five had a job that was 0.056 to 0.067 slower (860014, 026, 051, 067 and 068). **So this small sample shows no gain from the bound.** None of those was traced. Cut to one feeder, `halvard` went from 0.9716 to 0.9714 (0.59 U, no ballast, slowest job 0.96), and `rough` from 0.9274 to 0.9271 (1.22 U, none, 0.82).

## Each loss of 150 more sites

Of sites 880001 to 880150 the static cap held on 121, by the rule at the top. Six lost over 0.01 of goodput, and eight had a job that was 0.05 slower. After the two changes below, six and seven did. No promise broke, the mean goodput went from 0.9384 to 0.9385, and the ballast from 0.22% to 0.20%.

| cause | seeds (880...) | miss |
|---|---|---|
| A sweep arrives. With its arrival judged, the static cap swings by 4.7 to 8.2 times the true U, or 3.04 on 137. splay climbs by about half to two thirds of a budget a minute. | 013, 041, 059, 071, 137 | goodput, and a job on two |
| A large job waits for two minutes and then runs. Under the static cap it never starts. | 147 | goodput |
| The run begins with every node at its floor, which costs a job about 3 s. | 038 | a job |
| A job ends just before a stall under the static cap, and just fails to under splay. | 089, 116 | a job |
| A sweep with a cycle of 17 or 29 s begins in step, and is scattered though its swing fits the budget. | 091, 141 | a job |
| Quick jobs hand back watts that nobody needs. This is mended. | 027 | a job |

## Rests that are not worth their watts

On 880027, jobs with cycles of about 0.7 s lost 0.053, while the price of a watt was 0.02. Their sensors refresh every 0.1 s, and their edges were often misjudged. I first blamed the market, but their shifts were positive. Then a trial that seemed to forbid all lowering changed nothing. It had only kept the limit up until the end was seen.

| change | slowest job on 880027 | an eighth of `rough`, three seeds |
|---|---|---|
| none | 0.945 | 0.9114, 0.9092, 0.9122 |
| Raises come 40 ms sooner. | 0.940 | not run |
| The limit stays up through every rest that is too short. | not run | 0.9109, 0.9082, 0.9119 |
| It does so only under a price of 0.15, and for longer rests as the price falls. **This is in the product.** | 0.975 | the price is never so low |

On 880027 goodput went from 0.9148 to 0.9158, and the swing from 2.46 to 2.20 U, with 0.05% of ballast.

## The slowest job of a dense site

Six paired runs suggested that the bound above had slowed the slowest job of dense sites. Thirteen more pairs did not: it was slower in five. Without the bound it is no faster. The slowest jobs have two other causes.

- A gentle job's limit hides its exchange, so it and its kind seem to gain little. It sinks by 0.2 of peak, and can no longer learn. The static limit is near the floor there, and protects nobody.
- A job learns too flat a curve, and is sure of it. One took its speed to be 0.93 when it was 0.80. **This is not mended.**

Each cell is goodput and slowest job. No run burnt 0.01%, or swung by over 1.8 U.

| change | mixed at 1.79, seeds 1 and 3 | mixed at 1.52, no rating | an eighth of `rough`, mean goodput of three |
|---|---|---|---|
| none | 0.8054, 0.78; 0.8048, 0.78 | 0.8086, 0.83 | 0.9109 |
| `caution` is 0.6 again. | 0.8063, 0.81; 0.8041, 0.70 | 0.8102, 0.86 | not run |
| Unsure jobs count for less in their kind's curve. | 0.8077, 0.84; 0.8037, 0.81 | 0.8093, 0.82 | not run |
| A job that is 0.05 slower than the mean keeps the feeder's level. | 0.8081, 0.85; 0.8057, 0.82 | 0.8105, 0.85 | 0.9112 |
| That, and `caution` 0.6 | 0.8081, 0.83; 0.8062, 0.83 | 0.8099, 0.88 | 0.9107 |

The product has the fourth row, at 0.06, with which the market's test of two kinds of job keeps its optimum. Against fa28a8c2, the slowest job gains 0.04 on average over 12 runs of mixed sites. Over 8 runs of sites where every card trains it is 0.01 lower, and goodput is 0.0003 lower. The whole of `rough` is unchanged on two seeds.

The rule holds a job at the feeder's level, and not at the jobs' mean limit. So it does little if a quarter of the jobs misjudge their gain, since the others' shifts then lower that level. Holding it at the mean was not tried.

## 167 more sites

Of 167 sites from seed 930001, at commit 65879c1b, the static cap held on 122. splay gained 0.002 of goodput on average, and burnt 0.39%. It was over 0.01 under a static cap that had held on three, had a job that was over 0.05 slower on five, and broke the swing on one. None of these was mended, and the causes are read from the scenarios and the draws, with no trace.

| seed (930...) | miss | likely cause |
|---|---|---|
| 039 | 3.07 U | A slow sweep in step rests beside large jobs with cycles of a second. The high and the low each last two tenths of a second at most. |
| 059, 076 | 0.016 and 0.002 of goodput; a job by 0.07 and 0.05 | A sweep with a cycle of half a second arrives. On the first site the draw then takes three minutes to climb. |
| 063 | 0.013 of goodput; a job by 0.07 | A sweep with a cycle of 9 s begins in step beside three large, slow jobs. |
| 083, 107, 124 | 0.012 of goodput; a job by 0.05; a job by 0.06 | These were not examined. |

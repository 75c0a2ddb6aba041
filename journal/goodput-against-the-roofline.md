# Goodput against the roofline

All figures are simulated, on one seed. "Points" are of the gain from a static cap to the ceiling for grants, summed over generated sites whose cap binds. The sets have 20 to 36 sites of each class, and their noise is about 1.5 points.
[The results](../docs/results/goodput.md) have the final figures, on fresh sites.

## Where the rest is

For 44 sites with no arrivals I took each job's mean limit from its agent, and asked the physics what it would have done at that limit with perfect edges. That splits the distance from the ceiling, in goodput:

| class | attainable gain | watts held and not drawn | watts at the wrong job | a level that moves | edges and delays |
|---|---|---|---|---|---|
| rough cards, no rating | 0.0284 | 0.0073 | 0.0067 | 0.0009 | 0.0010 |
| kind cards, no rating | 0.0251 | 0.0086 | 0.0028 | 0.0010 | 0.0022 |
| rough cards, a rating | 0.0320 | 0.0012 | 0.0029 | 0.0007 | 0.0003 |
| kind cards, a rating | 0.0282 | 0.0010 | 0.0006 | 0.0011 | 0.0007 |

The ceiling takes hand-overs to be free. A raise holds its watts for a whole write, which is all of the exchange for a period under about 1.2 s, and a third of the generated jobs are that quick. I found no way to win that back.
Most of the watts at the wrong job are with jobs whose limit is under their exchange's draw. They show no edges, so nothing can be learnt of them, and some would lose nothing at a far lower limit.

## What each change gained by itself

| change | with a rating | with none |
|---|---|---|
| the new swing design, with the draw aimed at the cap | +16 | +2 |
| no timing of whole laps | +1 | +5 |
| the price goes by the trusted jobs | 0 | 0 |
| idle cards are charged their readings | +1 | |
| like jobs pool their slopes | +1 | +1 |
| a wide wobble is not shaved | +1 | +1 |
| a bucket's reserve is at most 0.1 s of the node's peak | 0 | |
| no curve is believed close to the exchange's draw | | −1; the slowest job of `rough-gentle4` goes from 0.80 to 0.84 |

The laps were meant to catch a curve that was learnt too flat. They gave a few jobs gains of 3 to 10 where the truth was 0.1, and those set the price for all.

## Probes, against the level's own movement

| | with a rating | with none | `rough4` |
|---|---|---|---|
| eight turns of probes, pooled | 84 | 41 | 0.9263 |
| four turns, pooled | 85 | 44 | 0.9250 |
| no probes, pooled | 85 | 41 | |
| no probes, not pooled | 84 | 40 | |

Four turns score best on five-minute runs, mostly because they end before the measuring begins. A job that runs for hours wants the better curve: with four or six turns, one with a knee loses 1.2% where it loses 0.7% with eight. So eight stayed.

## What gained nothing

- **Holding the middle of a long exchange under its draw** (the commit "Hold the middle of a long exchange under its draw"). I had expected 10 points. At 1.0, 0.88 and 0.75 of the draw it gave +1, −2 and −6: the exchange slows by about what its watts buy.
- **A steadier level while a rating carries the wobble** gave +1, and fewer writes on kind cards. It was one more mechanism, and went.
- Each of these moved the sites with no rating by 2 points or less: three times the writes for edges, a narrower margin over the exchange's draw, less room for a gang, no risk allowed for at edges, a quicker level, finer steps,
  no reserve in the pool, less doubt, a quicker market, and no floor for fairness.

## Sites under a static cap

Most of those that I examined are not the control's doing. splay keeps room for a large job that waits, and the static cap's scheduler passes it for good. Site 128 idles a tenth of its cards so, and loses 0.06. Lending the room for the first minutes would only
move that cost past the end of the run, so I left it. The others are sweeps that start on the ramp.

## Accounting for every point

A second pass sampled the plant every 13 ms for each job's limits, phase and speed. It then asked the roofline what the site could do with only the watts that were in limits, then without those held in rests, and then at each job's own mean limit.
The figures are goodput in ten-thousandths, on sites with no rating, and the four losses are far less noisy than goodput, which one job's place in the queue can move by 0.03.

| sites | attainable | in transit or in the pool | held in rests | at the wrong job | limits that move, on sites with no stall |
|---|---|---|---|---|---|
| 30 with rough cards | 313 | 25 | 53 | 92 | about 20 |
| 20 with kind cards | 221 | 24 | 46 | 12 | about 25 |
| `rough`, at a quarter | 698 | 104 | 102 | 102 | 18 |

Two fifths of the loss in rests on rough cards is in rests shorter than one and a half raises, which no order of writes can free.

### What oracles showed

On the 30 rough sites splay had 36% of the attainable gain.

| given | part of the gain |
|---|---|
| true slopes, for the jobs that were trusted | 42% |
| true slopes for all | 49% |
| and no probes | 53% |
| and no floor for fairness | 53% |
| true edges | 37% |
| true edges, and a resting limit at the exchange's own draw | 37% |

The last was my first guess, since the margin over the exchange's draw is two thirds of what is held in rests on kind cards. It freed 24 there, and gave 20 back in transit and at edges: a deeper rest is a larger hand-over, and its watts come when they are cheapest.
So the work went into the curves.

### What was wrong with the curves

| seen | cause | cure | sum of the losses, from 340 |
|---|---|---|---|
| A third of the jobs never bid. | Trust was 0 near the exchange's draw, and a job of 20 s took four minutes to earn it. | Every job bids its expected slope. The exchange's own slowing is in its speed, and faint phases teach no curve. | 334 |
| Jobs that need 520 W bid like ones that need 700. | The need bounds the limit, so it takes proof that a probe of one second seldom gives. The least slope that was believed went by it too. | The highest draw shapes the prior, and the least slope went. | 325 |
| A job with 0.6% of jitter was still thought to have 2% after ten phases. | The evidence was weighed by that guess. | The jitter is integrated out. Probes change sign between phases, and a kind leans on the other kinds. | 318 |
| Probes cost 4 points even with true curves. | They ran for 80 s. | Four short turns. | 316 |
| Jobs were held at their floor, at two thirds of their speed. | Edges that were noise gave a duty of 0.1, or a few phases looked flat by chance. | A faint job has the usual duty. One phase's evidence is bounded, and an unsure job counts as slower than it believes. | 326 |
| Gangs on several feeders lost twice as much as before. | Each feeder gave them its own shift, and the lowest rules. | More doubt for the part that is elsewhere. | 67 to 33 on one site, with probes off |

The rows are cumulative, each on top of those above it, and reruns differ by about 3. The last two, with a family of curves that fits the measured ones, gave back two fifths of the gain. The figures for the whole change are at the end of this page.

### What gained nothing this time

- **Lifting a job that shows no edges** until it does, for a short lesson. It moved 11 to 13 from the wrong job, and cost 16 to 19 in limits that move. Near its peak every curve is flat, so the lesson says little.
  Dipping to the job's own level in the middle of each lifted phase says more, and still only broke even: 284 against 281, on 20 sites. True slopes for these jobs alone would be worth 4 points.
- **Four glimpses of each job's peak in place of two** gained nothing, and broke the operator's limit on `dominant` and on a quarter of `giants-limit`.
- **Counting the watts in transit in a job's cost** moved the sum by 1.
- **A flatter family of curves** is worth about 4, because the generated curves are flatter than measured ones. It missed the measured curves in the tests, and was not kept.
- **No probes at all** tie with four turns on these runs. A job bound by its clock then loses 1.2 to 1.9% in the tests, against 0.3 to 0.7%, so they stayed.

Hand-overs inside a node need no round trip already: the node splits what it holds. What is in transit is the cards' own delay, and a raise cannot be written before the lowering that pays for it is sure to hold.

### The whole change

These are the same 208 generated sites whose cap binds, before and after. Fifty of them with no rating, and some of the others, were also used to choose the design. No promise broke on either side.

| | before | after |
|---|---|---|
| 108 sites with no rating | 36% | 39% |
| the 55 of them with rough cards | 35% | 40% |
| 100 sites with a rating | 78% | 79% |
| the 50 of them with rough cards | 78% | 81% |
| sites over 0.005 under a static cap | 1 | 2 |
| sites whose slowest job is over 0.05 slower than under it | 0 | 2, both by 0.06 |
| mean ballast | 0.148% | 0.154% |
| writes a card a second | 3.49 | 3.46 |

The named scenarios hardly moved: `halvard` scores 0.9780, `halvard-surge` 0.9868, `rough` 0.9437, `rough-surge` 0.9877 and `rough-gentle` 0.9434, on one seed. Their jobs all need the peak, so the highest draw tells them nothing.
With true curves and no probes the rough sites reached only 53%, and true curves would add little on kind cards. So 50% over all sites with no rating needs something besides better curves, and I did not find it.

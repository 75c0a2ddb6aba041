# Planning a site: how many accelerators fit

**The problem.** A study (by a model) played a buyer. To learn what splay was worth it scaled a scenario by script, ran `compare` ten times and interpolated, and one run at the true size took 14 minutes. It could not use its own logs at all. It found 77,000 accelerators under 60 MW, 84,000 with a rating, and a peak of total work near 88,000. `splay plan` now gives 77,592, 85,312 and 87,928 in 27 s. At the first of those the swing is 0.71 MW, there is no ballast, and the slowest job runs at 0.82. Every figure here is simulated.

**The target was missed.** From the logs of five fresh sites, the range was to hold the true figure and be at most 10% wide. The first design held on three, and did both on two. [The second](#the-second-design-a-range-that-holds) held on all of five new sites, and did both on one. The sections before it describe the first design. [No design can do both from logs alone](#why-logs-alone-cannot-give-a-narrow-range), and [the results](../docs/results/planning.md) have a third set of five sites.

## Making it quick

splay costs about 33 µs for each second of each accelerator, so one run of 80,000 for 140 s would take six minutes, and a plan needs about 16 runs. A fixed limit costs a hundredth of that.

| option | verdict |
|---|---|
| A formula for splay's goodput | Not tried. It would be a second model, and would drift from the product. |
| Rebuild a small site for each number of nodes | Not tried. Each size rounds to other jobs, which is noise that a search would chase. |
| **One sample, with only its cap changed** | Chosen. Against runs at the full size it was within 1.2% on four sites of five. |
| A fixed limit on that sample too | Wrong. With a sample of 64, the planned site's highest draw was 0.917 of the cap, so the rival was understated by 9%. The study saw 0.935 against 0.967 in goodput. |
| **A fixed limit's draw at the true size** | Chosen. On `rough` a tuned limit then beats splay with no rating by 8%, and the plan says so. |

From its floors, splay's work in successive tens of seconds was 0.70, 0.96, 0.97, 0.98, 0.99, 0.99, 0.996 and 0.999 of its final rate. So a run settles for 70 s, or up to 120 s for slow rhythms. The slowest job is measured after that too, since the first ten seconds would cost it two points in so short a run.

The fifth site, `uneven/checkpoints`, shows what short runs cost. Its work in successive half minutes at the planned size is 0.84, 0.96, 0.95, 0.97, 0.96, **0.92, 0.93, 0.90, 0.94**, and then 0.96 to 0.97 until the ninth minute. splay is pulling its locked sweep apart in that spell, as [is traced below](#the-dip-on-checkpoints). The "true" figure was taken from 120 s to 240 s, and so is itself too low: over seven minutes the planned site has 0.954, with a swing of 2.3 U, 0.3% of ballast and a slowest job of 0.87. It is still counted as a miss, since the method was fixed beforehand.

## What logs cannot show

With no limit biting, a speed curve has no effect on the levels or the periods of the draw. `small.json` fits 296 accelerators if its jobs are memory-bound and 184 if they are compute-bound. So no range from such logs can be both 10% wide and always right. The choices were:

| option | verdict |
|---|---|
| Span every curve | 70,000 to 96,000 on `rough`. It is true and of little use. These extremes are printed beneath the range. |
| Guess the curve from the draw | Not tried. `rough` has all three curves at one draw, and we have no data that would justify it. |
| **A range for a usual mix** | Chosen: 92 to 95% of the speed on 80% of the watts. In the Zeus measurements the mean there is 0.941 on a V100 and 0.948 on an RTX 6000, and jobs differ by 0.02. |
| **A second recording under a limit** | Added, since it is the only real answer. A cycle is a fixed amount of work, so the ratio of the periods is the speed. |

The range was tuned on eight sites. These are splay's ends, in percent from the plan of the site's own scenario.

| site | first try | as chosen | a trial, first try | a trial, with more doubt |
|---|---|---|---|---|
| `rough` | −2.5, +7.4 | −2.5, +6.6 | −2.6, +1.2 | |
| `rough-gentle` | −0.3, +9.5 | −0.3, +9.2 | refused | −2.5, +3.9 |
| `halvard` | −7.2, +1.9 | −7.2, +1.2 | −0.1, +3.2 | −2.4, +6.5 |
| a mixed site | −1.9, +4.7 | −1.9, +4.7 | −2.8, 0.0 | −3.7, +1.4 |
| random 1 | −6.4, +2.1 | −6.4, +2.1 | −2.1, 0.0 | |
| random 2 | −22.5, −15.1 | −22.5, −15.4 | −2.9, 0.0 | −3.5, +3.9 |
| random 3 | −13.3, −6.7 | −13.3, −6.7 | −2.2, +2.2 | |
| random 4 | −6.7, +2.2 | −6.7, +2.2 | −2.2, +2.2 | |

The first trial allowed 0.3 points and a tenth of the loss, and left the truth on the range's edge four times. It now allows 0.5 points and a fifth, up to 1.8 points.

## The trial's limit was wrong three times

| the limit that was suggested | what happened |
|---|---|
| 70% of the draw in compute | It met the gentle jobs' draw in their exchanges, and flattened the rhythm that it was to time. |
| The same, but above the exchanges | This is the one that was judged. Light jobs pulled it down to 140 W on the A40 site. That cost 17%, past a knee of the real curves, and the range was 4 to 7% too low. |
| What costs the hopeful case 7% | 156 W, which cost 15%. It was still 3 to 6% too low. |
| **What costs the cautious case 7%** | 181 W, which cost 6.7%. The range is −3.8 to +1.9%. |

The last two came after the judging, so they are tuned on that site. Two more sites were then built from the Zeus curves. With no trial the range held on both: −2.5 to +2.5% for the V100, and −3.3 to +2.1% for the RTX 6000. With the last trial they are −3.5 to 0.0% and −3.1 to +2.1%, and the V100's range for an equal cap is 1% too low. One curve for all jobs is the likely cause, and a curve for each timed job is the next thing to try.

## Reading the logs

- **Peaks.** A limit bites on the peaks, and averaging cycles would blur them. So the average cycle only orders the parts of the compute phase, and their watts are quantiles of the readings.
- **Slow logs** give quantiles and no rhythm. The two ends then take opposite stand-ins, and the swing is not reported. splay's range grew from 6 to 16% wide to 8 to 27%. That of an equal cap, which no rhythm matters to, stayed as it was.
- **Formats** were checked against Prometheus's API page, dcgm-exporter's template and dashboard, and Grafana's `toCSV`. Grafana ends its last row with no newline, which the reader took for a row cut short. A card gets a new series with each pod, and one for each MIG instance.
- **Real logs.** Three public logs of a 6 s load step, on an A100, an RTX 3090 and an RTX 4090, are read and planned. Each says that splay may not help, and that 16 s says little of a site. The A100 was taken for a card of 250 W and both others for 400 W, which shows how weak a guess the peak is.
- **A pilot** has a history of only the whole draw, so its present jobs are scaled to its busiest minute. That ran on real processes over a stand-in for NVML, and gave back 695 and 145 W for a true 700 and 150 W. Its range has not been judged against a true figure.

## The first judgement

These are splay's figures with no rating, and a range in bold misses. The truth was taken from 120 s to 240 s, and the logs were of two minutes. The ranges for a tuned limit missed by up to 2%.

| site | true | from its scenario | from logs at 100 ms | with a trial | from logs at 30 s |
|---|---|---|---|---|---|
| `uneven/hopper` | 4,000 | 4,032 | 3,808 to 4,112 (8%) | 3,976 to 4,248 (7%) | 3,488 to 4,144 (19%) |
| Measured A40 curves | 1,272 | 1,264 | 1,248 to 1,328 (6%) | **1,180 to 1,220** (3%) | 1,224 to 1,328 (8%) |
| `rough-twins`, on 250 nodes | 2,000 | 1,976 | 1,912 to 2,120 (11%) | 1,936 to 2,104 (9%) | 1,776 to 2,248 (27%) |
| Random jobs with flat curves | 1,512 | 1,504 | **1,248 to 1,384** (11%) | 1,392 to 1,560 (12%) | **1,232 to 1,392** (13%) |
| `uneven/checkpoints` | 2,880 | 3,192 | **2,952 to 3,416** (16%) | refused | **2,936 to 3,496** (19%) |

## The dip on checkpoints

An independent tester (a model) traced it, and it is no bug. The sweep's 120 jobs checkpoint together every 48 s. splay has learnt that after 110 s, and then [puts them in shifts](../docs/concepts/scatter.md). The leader's count of delays rises from 0 to 2,264 s between 110 s and 210 s, and never again. That is 19 s for each job, or 6.3 s of the whole site's work. The dip adds up to 5.3 s, and afterwards the goodput is about a point higher than before.

So the cost comes once, and the "true" figure was wrong. The plan could make the same mistake: with a small sample it found that splay fits none at all there. Its runs of splay now start jobs with cycles over 10 s already scattered, and the truth is taken from 240 s to 480 s.

## The second design: a range that holds

A range that misses is a wrong answer, so the one for a usual mix went. The range spans every curve, and the usual mix is a single guess beneath it. Each job has its own curve. A trial pins that near its own limit, the doubt grows with the distance from it, and several trials may be given.

These are splay's ends in percent from the truth, after the suggested trials unless marked †, which had only the first. For speed, the later columns were interpolated between two runs on a sample of 800. Each column changed several things, so their separate gains were not measured.

| site | a curve for each job | the cards' spread reversed, less doubt, a deeper trial | sampling error, a gentler first trial, quick hopeful cards | twins split, and no quick cards |
|---|---|---|---|---|
| `hopper` | −0.6, +8.2 † | −2.5, +5.2 | −2.8, +5.8 | |
| `rough-twins` † | −10.0, 0.0 | **−8.9, −0.4** | **−8.9, −2.9** | −7.4, +5.5 |
| flat curves | −9.0, +5.3 † | −14.9, +6.2 | −7.6, +4.2 | |
| `rough` | | −1.0, +8.8 | −1.9, +9.8 | −1.9, +10.0 |
| random 2 | | −8.8, +2.2 | −9.1, +2.6 | |
| A40 | | −1.7, +2.0 | | |
| V100 | | −1.0, +1.5 | | |

- **Uneven cards are not always the cautious case.** On `hopper`, splay's goodput beat an equal cap's by 3.1 points on ideal cards, by 3.0 with poor sensors, by 2.2 with slower sensors and slow raises too, and by 3.7 with poor sensors and a spread of 5%. A trial fixes the equal cap's speed, so after one the spread belongs to the hopeful end.
- **Untimed jobs are not like the timed ones.** On the site with flat curves, the timed jobs kept 96.9% under 445 W and 98.6% under 410 W, because the lower limit flattened the rhythms of those that it hurt. So an untimed job keeps the widest range. That is why `checkpoints`, with under half timed, is 41% wide.
- **Twins were missed for a reason that we first guessed wrongly.** Quicker cards in the hopeful case made it worse. A sweep that drifts out of step had been read as jobs of up to 208 accelerators, where each had 16.
- **A second trial gains little**, from 0.3 to 3 points of width in the third column.

These are the second judgement's figures for splay. With trials, its range for an equal cap was 2% too low on the first three sites, and 7% on the fourth.

| site | true | from its scenario | from logs at 100 ms | their guess | with trials | from logs at 30 s |
|---|---|---|---|---|---|---|
| Measured P100 curves | 1,080 | 1,080 | 1,020 to 1,192 (17%) | 1,088 | 1,052 to 1,080 (3%) | 1,008 to 1,192 (18%) |
| `uneven/long-and-short`, with steep curves | 1,120 | 1,120 | 992 to 1,840 (85%) | 1,200 | 1,024 to 1,152 (13%) | 864 to 1,856 (115%) |
| `uneven/two-kinds` | 1,600 | 1,600 | 1,344 to 2,096 (56%) | 1,584 | 1,440 to 1,624 (13%) | 1,264 to 2,120 (68%) |
| `uneven/production-mix`, with flat curves | 1,440 | 1,456 | 1,000 to 1,864 (86%) | 1,248 | 1,200 to 1,520 (27%) | 864 to 2,240 (159%) |
| Random jobs with checkpoints, on rough cards | 920 | 880 | 672 to 1,032 (54%) | 808 | 752 to 960 (28%) | 688 to 1,056 (53%) |

After the judging, two faults were mended, so their figures are tuned on the judged sites. Jobs under a fifth of the peak were taken for idle: with them, the P100's equal cap is 1,012 to 1,024 for a true 1,015. And on `production-mix` about 19% of the timed accelerators had another job in the trial, which passed for a loss of speed. The first trial on `two-kinds` was rightly refused, since `sitelogs` scales a limit to each kind's peak. Its logs were then put together from a run for each kind.

## What else the tester found

| input | what the plan said | now |
|---|---|---|
| A week of Prometheus at a step of an hour, with idle nights | A tuned limit fits 2,392 to 2,520, where the busy hours alone gave 1,448 to 1,560. The nights passed for pauses. | It takes at most half an hour, or five readings, and warns. |
| A slow sweep under a rating of 1.5x1s | A tuned limit was held only to the ratio, and peaked at 110% of the cap. | It is held to the duration too. |
| One job on every logged node | splay scatters it, and the swing falls from 389 to 32 kW. | The cautious case is one job. |
| Idle cards, or a panel of the total | It planned cards of 70 W, or of 5.4 kW. | It asks for `--peak`. |
| Cards that compute at 480 W | They are rated 450 W. | A rating may clip only 3% of the energy. |
| Three giants under a grid's limits | "splay would not help", though it alone kept those limits. | It also says when splay halves the swing. |
| Prometheus's answer for 4,800 GPUs | There is text before the JSON. | It names the limit of 4,096. |

## An equal cap that was too low

With trials, the range for an equal cap ended 2% under the truth on `long-and-short` and on `two-kinds`. We guessed at one cause, and found four. The first was in the judging.

| cause | evidence | what was done |
|---|---|---|
| The "true" 958 of `long-and-short` was 59.9 nodes. | 960 accelerators run at 94.9%, so the plan's 944 was right. | The truth is now in whole nodes. |
| The search stopped where a spline said that the speed was lost, and never ran the next size. | On a curve with a knee, the plan's size ran at 95.3%, and a node more at 95.1%. It made no difference on the two sites. | An equal cap is quick to run, so it is bisected to 0.1%. |
| The hopeful case has the cards that are hopeful for splay. | On `two-kinds` the range ended at 1,480, and with even cards at 1,496, for a true 1,504. | Fixed limits take the best of even cards and needy ones. |
| The true rival gives each kind the same part of its own peak, and the plan gave all cards the same watts. | That alone left the end at 1,496, and so did needy cards alone. Together they give 1,656. | `--peak` may be repeated. |

The trial of `two-kinds` held the small cards at 91% of their watts. If they are even and overshoot by 5%, that is really 96%, so their small loss passes for a steep curve, which is then carried down to 76%. That is why the last two causes hid each other.

Kinds are not guessed from the readings. Common ratings are 11 to 20% apart, so many sites of one kind have jobs that happen to draw one, and would be told that splay may not help. Logs can carry each card's name or default limit, and reading those is still untried.

## What makes the width

Each unknown was moved by itself from the hopeful end to the cautious one, on a sample of 640. The figures are the percent of splay's accelerators that were lost.

| site | logs | all | speed curves | sensors and slow raises | the cards' spread | unseen rhythms | one job or many |
|---|---|---|---|---|---|---|---|
| `long-and-short` | alone | 46 | 44 | 3.5 | 0.9 | 0.9 | 0 |
| `two-kinds` | alone | 36 | 31 | 2.7 | 1.2 | 0 | 0 |
| random | alone | 34 | 29 | 1.6 | 0.8 | 0 | 0 |
| `long-and-short` | with trials | 11 | 6.9 | 4.2 | 1.4 | 2.8 | 0 |
| `two-kinds` | with trials | 12 | 8.4 | 0 | 4.4 | 0 | 0 |
| random | with trials | 23 | 17 | 1.7 | 0 | 2.5 | 0 |

| what might narrow it | verdict |
|---|---|
| Utilization | It says only that some kernel ran. |
| Clocks, throttle flags and limits | With no limit biting they are constant. Cards that their default limit holds show their clocks at one limit, but not what the job would do at another. |
| DCGM's activity of the memory and of the tensor cores | It may well hint at the curve. But we have no measurements that have it beside speeds under limits, and the plant has no such counter. We would have had to invent the relation, and then judge it by our own invention. |
| Nodes' meters | They show the base, which `--base` states, and which is in neither end. |
| How much the cards of one job differ | In the plant that bounds the spread. But real cards that are held at their default limit should all read alike, whatever they need. It would gain 1 to 4% by dropping a true doubt. |
| The part of its time that a job rests | Not built. In 3,000 readings, a fifth is known to 3.6% of itself, where a speed is needed to 0.5%. |
| **The line in a job's spectrum** | Built, for trials. It times cycles of four to seven readings, and rippled ones. On `long-and-short` the timed accelerators rose from 1,020 to 1,101 of 1,110, and the width fell from 12.5 to 9.2%. On the random site they rose from 519 to 658 of 920, and it fell only from 28 to 26%. |

## Why logs alone cannot give a narrow range

Take two sites that differ only in their jobs' speed curves. While no limit bites, no job is ever on any part of its curve but the end, so both write the same logs, and any planner gives them the same range. `TestSitesThatNeedVeryDifferentCapsWriteTheSameLogs` has such a pair, of which one needs 1.7 times the other's watts for its cards under an equal cap. Under splay, `small.json` fits 296 or 184. A range that is 10% wide misses one of each pair.

The proof assumes that nothing else in the logs depends on the curve. That is so in the plant. On real cards, a counter of the memory's activity might, and measurements of that would be the way to refute it.

## The third judgement

Five new sites were chosen, and their truths found, before any plan of them was made. One generated site was replaced at that stage, since its jobs come and go, and its goodput did not rise steadily with the cap.

| site | true | from logs alone | with trials | an equal cap: true | with trials |
|---|---|---|---|---|---|
| random, on ideal cards | 1,152 | 912 to 1,688 | 1,080 to 1,192 | 1,072 | 1,048 to 1,088 |
| random, on rough cards | 624 | 464 to 672 | 560 to 640 | 608 | 544 to 624 |
| the same, with random curves | 752 | 592 to 896 | 704 to 800 | 704 | 672 to 752 |
| `dense-mixed` | 976 | 864 to 1,176 | 920 to 1,008 | 864 | 832 to 888 |
| `related-sweeps` | 1,100 | 700 to 1,400 | **920 to 1,080** | 880 | 860 to 900 |

The miss was by one node. Those sweeps have a jitter of 0.3%, so they had not drifted apart in five minutes, and were read as jobs of up to 220 accelerators at both ends. The hopeful case now splits any large job that is that steady, which gives 1,140. That figure is tuned on this site.

The ranges for a tuned limit were then set beside the plans from the scenarios. On `dense-mixed` it was 952 to 1,008, for 1,112, which flattered splay. Those nodes draw about 2.3 kW of their stated base of 3 kW, and a limit with no guarantee gets the rest. The hopeful case now draws half of the base, unless `--usual-base` says otherwise. The half is our assumption, since we have measured no real node.

## The rules in full

The manual gives only what a reader needs in order to act. These are the rules of 0.6.0 with their special cases.

- The sentences beneath the table say when splay would not help, which is when it fits under 2% more than an equal cap, and whether it still halves the swing. They begin with any warnings about your logs. They also warn of the size beyond which more accelerators do less work in all.
- A plan is of a steady site under one cap. It keeps a scenario's limits on the swing, its node meters and its `node_idle_w`. It leaves out events, the cost of starting jobs and of first pulling them out of step, and the limits of feeders and wiring. It ends with a list of what it assumed. `splay plan store` says what a battery would save.
- Record a spread of nodes for five minutes at a busy time, all at once and with no power limits set. Include idle nodes in their true share, since the logged nodes stand for the site. Plan each kind of node from its own logs, since readings cannot tell a smaller card from a lighter job. With no `--peak`, the ranges for fixed limits span both. Give `--peak` once for each kind to narrow them.
- What the rest of a node draws: Half as much as its accelerators' peaks. **This guess can move the answer by more than the whole range.** Give `--base`, which is `base_w`.
- How much of that it really draws: From half to all of it. That changes how many fit only under your limit and a tuned one, which guarantee nothing. Read a busy node's meter, take off its accelerators, and give `--usual-base`.
- The accelerators' rating: The common rating that suits the highest readings. None is guessed if every draw is steady, since the cards may be idle. Give `--peak`.
- How the cards take a limit: A floor of a third of the peak, and an agent's defaults. Calibrate a node, and give `--floor`, `--overshoot` and `--actuation`.
- A job is timed only if it shows a rhythm in both recordings, with at least four readings to a cycle. The others keep the widest range, since they are often those that the limit slowed most. A trial is refused if over about 3% of the accelerators changed jobs between the recordings. If many of your jobs have no rhythm, or end within minutes, measure their throughput under the limit yourself, and give the mean as in `--measured 490W=93%`.
- Readings that are over 2.5 s apart, as dcgm-exporter's usually are, show each accelerator's levels but no rhythm. The range then runs from jobs whose changes splay cannot foresee to jobs with a slow and steady rhythm, and the swing is given as unknown. Give quick logs of a few nodes as well to narrow it. The levels then come from the slow logs, and the periods from the quick ones. Slow logs take `--measured`, but not `--trial`.

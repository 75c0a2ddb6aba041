# Planning a site: how many accelerators fit

**The problem.** A study (by a model) played a buyer. To learn what splay was worth it scaled a scenario by script, ran `compare` ten times and interpolated, and one run at the true size took 14 minutes. It could not use its own logs at all. It found 77,000 accelerators under 60 MW, 84,000 with a rating, and a peak of total work near 88,000. `splay plan` now gives 77,592, 85,312 and 87,928 in 27 s. At the first of those the swing is 0.71 MW, there is no ballast, and the slowest job runs at 0.82. Every figure here is simulated.

**The target was missed.** From the logs of five fresh sites, the range was to hold the true figure and be at most 10% wide. It held on three, and did both on two. [The results](../docs/results/planning.md) have each site.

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

The fifth site, `uneven/checkpoints`, shows what short runs cost. Its work in successive half minutes at the planned size is 0.84, 0.96, 0.95, 0.97, 0.96, **0.92, 0.93, 0.90, 0.94**, and then 0.96 to 0.97 until the ninth minute. Our guess, not checked, is that splay is pulling its locked sweep apart in that spell. The "true" figure was taken from 120 s to 240 s, and so is itself too low: over seven minutes the planned site has 0.954, with a swing of 2.3 U, 0.3% of ballast and a slowest job of 0.87. It is still counted as a miss, since the method was fixed beforehand.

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

# Standing in for quick jobs, on time

Five known issues were of jobs with cycles of about a second or less. Their stalls, checkpoints and locks passed 3 U, and their draws and ballast were misreported. [Earlier attempts](price-of-each-open-swing.md) tuned the readiness and gained nothing. This time a developer (a model) printed one card's true draw beside each reading of it, and each round of the feeder beside that. All figures are simulated.

The sections below describe commit 984d1fc5. It was reverted for want of a tester, and [restored later](bugs/stalls-of-quick-jobs-passed-the-swing.md).

**What was never reverted** is the mends of the accounting, and the hook's part in the last section. The gaps between readings vary, an interval counts at the mean of its readings, and a job that is seen at work stays so. Alone, on five seeds, they take the overstated ballast on quicker cards from 1.8% to 0.5%, and the overstated draws from 1.7% to between 0.9 and 1.0%, which is still a known issue.

**The invariant.** A stand-in acts just after its job is due to start, and the feeder's readiness counts on no more than that.

## What the traces showed

1. **A stand-in could be ordered only once the job was seen to end.** A rest of 125 ms is over before a reading and a write have passed, so it acted 135 ms late, while its claim said 10 ms. That is why telling the nodes how long their raises truly take had gained nothing.
2. **Nodes did not know how long a write takes.** They timed their limits, which may never bite, and a quick job's own edges passed for a limit's. One node believed in 47 ms for a true 150.
3. **The feeder foresaw only one compute phase of each job.** A quick job has begun the next before an offer acts. The forecast was 2 U low, its bias made up for that, and the site sat in a false alarm with a fill of 0.45.
4. **The first alarm dropped the level by a quarter at once.** Lower limits act sooner than ballast does, so the deepest point of a stall was the feeder's own doing.
5. **Readings came at fixed times after each start,** and missed the same dip in every cycle. That was the untraced part of the draws that were too high.

## Each change

A cell gives the mean swing, goodput, slowest job and ballast. The sites are those of the tests: a stall of 160 jobs of half a second, a checkpoint of 160 jobs of 0.45 s, and 40 jobs of 0.4 s that fall into step. Each row adds to the one above, on two or three seeds unless it says otherwise, so a few tenths of U are chance.

| change | stall | checkpoint | in step | generated site 5156 |
|---|---|---|---|---|
| before | 4.21 U, 0.891, 0.89, 12.4% | 2.56 U, 0.980, 0.89, 7.4% (10 seeds) | 2.26 U, 0.983, 0.93, 1.0% | 2.91 U, 0.926, 0.95, 1.1% |
| The next phase is foreseen. | 4.71 U, 0.897, 0.87, 9.2% | 2.06 U, 0.982, 0.90, 6.4% | 1.88 U, 0.990, 0.94, 1.3% | 2.89 U, 0.926, 0.95, 1.2% |
| Stand-ins are timed by trials, and ordered while the job computes. | 2.61 U, 0.898, 0.87, 9.1% | 3.44 U, 0.977, 0.86, 6.8% | 1.88 U, 0.987, 0.94, 2.0% | 3.19 U, 0.925, 0.95, 1.5% |
| The level falls only as fast as jobs stop. | 2.46 U, 0.898, 0.88, 9.3% (12) | 4.21 U, 0.977, 0.86, 5.7% (10) | 1.65 U, 0.992, 0.94, 1.0% | 2.61 U, 0.925, 0.95, 1.0% |
| A cushion burns unasked where any stall would break the promise. | | 1.87 U, 0.976, 0.87, 9.4% (8) | 1.39 U, 0.989, not noted, 5.1% | |

Before the last change, the stall and the jobs in step each held on 30 of 30 seeds. One run of the stall on a later build swung by 3.15 U, so its margin is thin.

The checkpoint's jobs are too quick for any stand-in: their rests fall between two readings. Only the false alarm had been keeping that site near its budget, and without it four seeds of ten swung by 5.6 to 7.2 U. So the last change burns on purpose what was burnt by accident. It takes that site's ballast between checkpoints from 3.9% to 7.0%.

On 70 small generated sites from seed 882001, none broke a promise before or after. Their mean swing is 1.81 U for 1.80, their goodput 0.9396 as before, their slowest job 0.955 for 0.957, and their ballast 0.143% for 0.133%. Stand-ins that truly act burn a little. I looked at these sites while tuning, so they are no fresh sample. Sites 850012 and 820258 swing by 2.42 and 2.65 U, for 3.67 and 3.54, and burn 0.7% and 2.7%, for 0.5% and 2.1%. Site 702455 still breaks, at 3.13 U. On seed 1, `halvard` has a goodput of 0.9781, a swing of 0.54 U and a slowest job of 0.95, and `rough` has 0.9438, 1.19 U and 0.79. Neither burns ballast or loses goodput.

## The figures that are reported

Each cell gives how far the ballast and the jobs' draws are overstated, as parts of the energy, for jobs of two accelerators and half a second that dip twice in each phase.

| change | cards as configured | quicker cards | slow raises |
|---|---|---|---|
| before | −0.6%, +1.7% | +1.8%, not measured | +0.1%, not measured |
| An interval counts at the mean of its two readings. | −0.6%, +1.4% | +1.8%, −0.8% | +0.1%, −0.6% |
| The gaps between readings vary, and stand-ins are timed. | +1.3%, −1.4% | +1.5%, −1.8% | +1.2%, −1.5% |
| A job that is seen at work stays so when its stand-in hides that. | +0.3%, −0.3% | +0.7%, −0.9% | +0.3%, −0.7% |
| A stand-in is likely only from the time that trials gave, and never in the middle of a compute phase. | +0.1%, −0.1% | +0.2%, −0.1% | −0.3%, +0.2% |

The third row looks worse because the dips were now read at all. On the quicker cards, jobs with no dips burn 0.1% where they burnt 2.6%.

## What failed

| attempt | result |
|---|---|
| Time every job's stand-ins, and not only those of cycles under 1.9 s. | `rough` fell from 0.9437 to 0.9417, with a swing of 1.17 U, no ballast and a slowest job of 0.79. With trials off, a quarter of that site lost nothing. I guess that a stand-in which is ordered sooner holds its limit for longer. |
| Slow the level's fall on any site that stands in. | Four tests of slow jobs that resume in step swung by 3.5 to 4.0 U. |
| Slow it to a fixed 0.3 a second. | Jobs that resumed after 0.7 s passed the top: 3.17 U on one seed of four. |
| Count the doubt in the next start for the whole compute phase. | It inflated every slow job's claim. Nine generated sites burnt 0.33% for 0.20%. |
| Burn whatever cushion is enough, on every site. | Seventeen generated sites of quick jobs, each given a stall, swung by a mean of 2.36 U for 2.54, and three broke for four. They burnt 2.3% for 1.3% before the stall. They had swung by 2.76 U before this entry, with five broken and 1.1% burnt. |
| Add a stand-in to the fill, or tell the feeder that it adds nothing to it. | Twelve runs swung by a mean of 2.62 and 2.65 U, for 2.51. |
| Take a hidden reading for the job's own, if the job is known to dip. | On the quicker cards, 1.7% of the energy was ballast and billed to jobs. |

## What is left

- **Stalls on cards that are slow to raise.** Sensors that hold a reading for 0.1 s date a start too roughly. Such sites swing by 2.5 to 3.3 U, which is not sure enough for the cushion. A site of 480 jobs of 4.2 s does so too, as it did before. Untried: time slower jobs' stand-ins only on a feeder whose readiness falls short.
- **A sweep that resumes beside very quick jobs** passes 3 U on two seeds of three, as it did before. It was not traced.
- **An opening dip that a cushion hides,** on jobs of one accelerator. No reading shows it, so the bills lack it. The unasked cushion took that test's error from 1.0% to 2.7%. Untried: leave each job's cushion out of one cycle in many, to learn its opening.

## Two rows that are not about quick jobs

**Dips in the compute phase.** A job's hook now says which of its lows is the exchange, if the sensors bear that out. The test's site with hooks swings by a mean of 2.59 U on six runs, one of them just under 3, where it swung by 3.73 U. Its goodput is 0.997 for 0.999, its slowest job 0.97, and its ballast 0.9% for 0.05%. Jobs with no hook are as they were. The interconnect's counters and a stated swing are untried.

**Long pauses and the credit.** Without ballast, no design keeps both the swing and the credit. Take N like jobs with a cycle c and a swing s, which pause together for P after every T. No job can be hurried, and by the next pause none may have lost more than D = 3 c + 0.02 T. If P > D, there is a moment at which all N are paused, and no limit raises a draw. So in the minute before it, each must draw within 3 s ÷ √N of its pause's draw on average. For large N that is under the floor, or the job hardly runs, and either loses far more than D. With ballast this proof fails, since ballast can fill the pause. [Ordering no delay beyond the credit](price-of-each-open-swing.md) then burns at every pause for ever. Untried: move the shifts apart a little at each pause, as the credit is earned.

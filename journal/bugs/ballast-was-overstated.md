# The status overstated ballast beside quick jobs

All figures are simulated, and ballast is a part of the site's energy.

**How it showed.** On generated sites with cycles of about a second, the status gave two to five times the ballast that burnt. The difference was also missing from the jobs' bills.

**Cause.** A node must learn no rhythm from ballast, so it doubts every reading under a least draw that may still show. That doubt lasts from the order until about 450 ms after the least draw is cleared, and a quick job has a stand-in before every start. The status and the bills took all that was doubted for ballast.

**Fix.** The rhythm, the surge rating's bucket and the corridor keep the doubt. The status, the feeder and the bills take a best guess. Ballast holds a card at its least draw, so while that is changing, a reading that is near none of the likely least draws is the job's own. Under a steady least draw nothing changes, so a biased sensor or a filler that falls short does not get that ballast billed.

Each cell gives what was said, and what burnt.

| rule | seed 820029 | seed 5156 | seed 702455 | cards quicker than configured |
|---|---|---|---|---|
| before | 1.00%, 0.24% | 2.08%, 0.85% | 5.08%, 1.01% | 3.74%, 2.60% |
| only the least draw that the usual delays put in force counts | 0.22%, 0.24% | 0.45%, 0.76% | 2.04%, 0.94% | 0.15%, 2.67% |
| the same, but a raise counts from its order | 0.64%, 0.27% | 1.50%, 0.79% | 4.25%, 0.98% | 2.79%, 2.48% |
| nothing burns where the witness draws over the least draw | 0.96%, 0.24% | 1.99%, 0.74% | 5.38%, 0.96% | 3.34%, 2.42% |
| chosen: the reading must be near a likely least draw | 0.31%, 0.26% | 1.43%, 0.88% | 2.71%, 0.97% | 2.65%, 2.60% |

The first rule looked best until it met the last site, which is a test's. A node whose limits never bite cannot time its writes, so that rule hid nearly all the ballast there and billed it to the jobs. I then guessed that the rest came from the noise between a job's cards, and was wrong.

**Cost.** None showed beyond chance. Any change of the control moves one site's swing by some tenths of U.

| sites | before | after |
|---|---|---|
| `halvard` cut to one feeder: goodput, swing, ballast, slowest job | 0.9715, 0.65 U, 0, 0.958 | 0.9716, 0.69 U, 0, 0.958 |
| `rough`, likewise | 0.9271, 1.35 U, 0, 0.817 | 0.9274, 1.26 U, 0, 0.818 |
| 197 generated sites from seed 820001: mean goodput and ballast | 0.9315, 0.152% | 0.9316, 0.154% |
| 66 sites of quick jobs that stall: mean goodput, swing and ballast, and sites that broke | 0.9038, 2.41 U, 0.96%, 4 | 0.9038, 2.42 U, 0.97%, 7 |
| six of those seven, on four new seeds each | 0.9221, 3.11 U, 2.31%, 14 | 0.9219, 2.99 U, 2.32%, 11 |

## Dips that draw what a stand-in would

A stand-in is set just under the draw with which a compute phase opens, and the dips between micro-batches come back to that draw. With cycles of half a second, the status still gave four times the ballast. One job's readings showed two mistakes.

- A dip after the start was taken for the stand-in that had just been cleared. A stand-in now stops being likely once its job is seen to start.
- The opening dip was taken for a stand-in that had yet to act. A reading that is near a least draw cannot time it, but one that is well under it proves that it has not acted. Each node now keeps the longest such time, and takes no reading for ballast within three quarters of that.

| jobs | cards | burnt | said |
|---|---|---|---|
| 0.5 to 0.6 s, with dips | slow to raise | 0.91% | 0.93%, where it was about 3 points over |
| | as configured | 1.09% | 0.73% |
| | quicker than configured | 2.99% | 4.85% |
| 0.6 to 1.1 s | slow to raise | 0.39% | 0.59% |
| | as configured | 0.13% | 0.34% |
| | quicker than configured | 2.48% | 2.41% |

**What is left.** In the third row the stand-in truly is in force before the job starts. It hides the opening dip, so no reading tells when that began. In the second row the jobs' reported draws are 1.3% too high, of which the ballast explains only 0.4. The rest was not traced.

**Tests.** Those named `TestBallastIsToldFrom...` in `internal/lab/sim`. The one of the third row is expected to fail.

## An opening dip on one accelerator, which is still open

A job of one accelerator has no card that is spared from the fill, so no reading tells its opening dip from ballast. An exchange takes the same time under any limit, so I tried taking the job's shortest rest so far for its true one, and the remainder of each rest for its own hidden work. The table gives by how much the jobs' draws are understated, in percent of the site's energy. The test allows 0.8 either way. Each cell is one run, on cards that are slow to raise, as configured, and quicker than configured.

| rule | jobs that dip | jobs of the same cycle that do not |
|---|---|---|
| as it is | 4.6, 2.3, 0.9 | −0.1, −0.4, −0.2 |
| all beyond the shortest rest is the job's | −0.6, 1.2, 0.3 | −2.2, −0.8, −1.3 |
| only for a job whose opening has read low | −0.3, 1.2, 0.4 | −2.0, −0.8, −1.2 |
| only up to the foreseen start | 0.9, 1.2, 0.5 | −0.7, −0.8, −1.0 |
| only if the rest has grown by a quarter | 0.8, 2.0, 0.9 | −0.2, −0.6, −0.4 |

The second and third rows pass the test, by billing other jobs for ballast: the shortest of many noisy rests is too short. No row is right in all six cells, and each would need the job to have been seen before any fill. So none was kept. The status and the dashboard now mark ballast as an estimate, and the error stays in the user's favour.

**A job's own draw is now marked too.** It was still shown as a plain figure. Each report now carries the ballast on the job's accelerators, and `splay describe` and the dashboard show both and call the split an estimate. On the test's site the jobs are said to draw 86.2% of the energy and to burn 14.2%, so the sum is right to 0.4 points, which `TestAJobsDrawAndItsBallastAddUpToWhatWasDrawn` checks. The split is no better than it was, and its test is still expected to fail. To spare a job from the fill in one cycle of many would show its opening. That was not tried, since it would give up readiness for a stall to improve a figure.

**Bills are now marked too.** A fixed footnote would have called every bill an estimate, though most sites burn nothing. So each task's meter also counts what it took for ballast, and the leader marks the energy of every 3 s in which that count rose. The job, its user and the rows of usage each keep the marked part. The ballast's own joules would have bounded the error, but each new leader would then have to set them against what is stored, as it does the energy, and that was not built. `TestABillBesideBallastIsMarkedAsAnEstimate` has over nine tenths marked beside ballast, and nothing on cards that take no least draw. Energy from before format 5, or from an agent of 0.5.0, has no mark. The split itself is no better.

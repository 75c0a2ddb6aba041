# Held ballast goes out at once beside a faint job, though U is not 0: no row covers it, and the new limit does not

An independent tester (a model) found it, and its report follows. [The fix](#the-fix) comes after that. Figures are simulated unless it says otherwise.

Promise 4. The new entry under Limits is for "no job that swings ... so U is 0". splay puts the ballast out whenever no job swings by over 5% of floor to peak (70 W).

Trigger: a sweep ends with nothing queued, and leaves one job of 16 accelerators at 2000/1950 W (3 U = 2.4 kW). No fault.

Seen: for five minutes ballast comes down within 3 U, which shows that it can be done. Then 73 kW goes out at once: 87-93 U. `splay sim` says BROKEN (not excused), and so does the referee. 3 of 3 seeds; the same on 35a30e8c, so no regression.

Cause: level/fall.go `noiseSwing`, `unshownWindows` and `over()`; survey.go `swinging`.

concepts/swing.md:69 excuses "none that swings by more than sensors' noise" by the proof for a U of 0, which does not cover this. Mend: go on letting it down at that same rate while any job runs (here about two hours of ballast), or add an open row and an expected failure.

## The fix

**Cause.** The agents saw no swing at all in this job, since 50 W is under the rhythm's hysteresis. The ballast also came down by the band's width, which has a least value for jobs that show nothing, and not by 3 U.

**Fix.** An agent now looks for a swing in the covariance of 200 pairs of readings (`agent/faint.go`), which gives a lower bound. That counts in U, and the job counts as one that swings. Held ballast comes down by the 3 U that has been shown, and so stands still while no job has shown any.

**Result.** The site swings by 1.8 U, where it swung by 87 to 93. With an exchange of 1,985 W it swings by 1.9 to 2.1 U, where it swung by about 300. A job of 500 and 450 W gives 2.0 U. A swing that 200 pairs cannot tell from noise still counts as none.

**Cost.** Ballast is 57% of the energy in the test's five minutes, where it was 45%, and goes on for hours. Goodput and the slowest job are the same. Beside a job that is truly steady, the ballast can go out most of a minute later.

**What failed.** One long mean of the covariance took a steady gang's start for a swing, and kept the ballast for good. Looking only at jobs with no exchange missed the job of 500 W, whose exchange is seen but is under 5% of the range. The tester's mend was not built, since it would burn for days beside a steady job.

**Test.** `TestBallastBesideAFaintJobKeepsTheSwing`.

**On the large sites.** With this fix and the six that came with it, `halvard` is the same (0.9781, 0.57 U, no ballast, slowest job 0.95). `rough` keeps its 0.9438, no ballast and 0.79, and swings by 1.10 U where it swung by 1.15. So they were not run for each.

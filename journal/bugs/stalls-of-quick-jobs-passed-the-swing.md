# Stalls of quick jobs passed 3 U

**Found by** independent testers (models). All figures are simulated.

**How it showed.** Jobs with cycles of under two seconds passed 3 U when they stalled, took a checkpoint or fell into step. So did jobs that resumed after a stall of five minutes, on one seed of eight.

**Cause.** [Stand-ins came late](../stand-ins-for-quick-jobs.md). Even on time they leave a part of the fall, and the level drops at the first alarm, sooner than ballast acts. After a long stall the alarm has faded, so the level rose just as the jobs resumed.

**Fix.** 984d1fc5 is restored. Its unasked cushion is replaced by a standing fill, where stand-ins leave over a third of the default budget. Three of 36 small generated sites are such, among them the only two that a stall broke. The level rises slowly for some seconds after any stall.

**Cost.** A cell gives the mean swing, the goodput, the ballast and the slowest job. The fill was measured with the last attempt below in force, which burns a point or two more.

| site | change | before | after |
|---|---|---|---|
| A stall of jobs of half a second | 984d1fc5 | 4.2 U, 0.891, 12.4%, 0.89 | 2.6 U, 0.898, 9.4%, 0.88 |
| The same | The fill | 2.6 U, 0.898, 9.4%, 0.88 | 1.7 U, 0.892, 16.5%, 0.89 |
| A stall on accelerators that are slow to raise | The fill | 2.8 U, 0.906, 7.9%, 0.89 | 2.1 U, 0.895, 16.4%, 0.89 |
| The same, for 0.7 s | The fill | 2.6 U, 0.989, 2.0%, 0.94 | 2.0 U, 0.977, 11.1%, 0.94 |
| Half of the jobs stall for five minutes | The slow rise | 2.8 U, 0.482, 17.8%, 0.15 | 2.5 U, 0.482, 18.0%, 0.15 |

The fill hides an opening dip of jobs of one accelerator. Their draws are shown 4.6% too low, where it was 1%. That is a known issue.

**What failed.**

| attempt | result |
|---|---|
| Burn whatever cushion is asked for. | Slow accelerators swung by up to 3.01 U, with 16% of ballast. |
| Hold the level while the draw is low. | Stalls of 0.7 s passed the top on 7 seeds of 8, by up to 3.8 U. |
| For the sweep that resumes in step, write least draws without waiting for the end. | 3.7 U, for 3.3. |
| For that sweep, expect its bunch to be twice as large, or to last longer. | 3.0 and 3.4 U. |
| Aim a stall's fill a quarter of the budget over the bottom. | That sweep swung by 2.8 U, and 2 seeds of 4 still broke. |

That sweep stays open. Its low is at the start of each of its first rests, which come about half a second before they are foreseen.

**Tests.** Those of `internal/lab/sim/quickswing_test.go`, and `TestTheSwingHoldsThroughLongAndTroubledStalls`.

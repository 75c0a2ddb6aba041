# Repowered nodes still pass 3 U with gentle jobs, now in minutes that no fault excuses (313bd43d)

An independent tester (a model) found it, and its report follows. [The fix](#the-fix) comes after that. Figures are simulated unless it says otherwise.

Promise 4. The row "many nodes come back from a loss of power" was removed, and CHANGELOG says that the refill keeps 3 U.

Trigger: a whole site (12 nodes, 24 jobs of 4, 2000/1600 W: the swing of the fix's own gentle test) loses power for 20 s.

Seen on 19b0c822: 4 of 4 seeds, 3.5 to 4.95 U, in a minute that begins about 45 s after the return; `splay sim` exits 1 and so does the referee. With exchange_w 1850: 11.8 U. Up to 1400 W it holds (9 of 9).

35a30e8c: 16 to 17 U raw, but inside the fault's allowance, so both judges passed it. The same jobs submitted to an empty site kept 3 U on two seeds and gave 3.01 U on a third (the open row of gentle first jobs), so the script's control is the site with no loss of power. The script gives 4.2 and 5.3 U on 58a96282.

Price: goodput over the 4 minutes after the return is 0.29-0.32 (was 0.98), the slowest job 0.12 (0.88); with 1400 W 0.33, with 1200 W 0.5. With 1850 W, 9 of 24 jobs are still queued 9 minutes later. (An empty site fills as slowly. The referee's "left waiting on an idle site" here is partly its own: jobs.csv has first starts only.)

Cause, from the trace (not confirmed by a patch): on an empty site the first jobs reach full draw at once (58 kW) and show their small swing. After the return they are held flat at 43 kW, under their exchanges, for 90 s. So ramp.startBudget (ramp.go) still assumes floor-to-peak swings and starts more, and all are then let up by that budget (43 -> 82 kW). Probably the feeder's band still counts the draw of the partly booted feeder as its lowest: 313bd43d shifts only the leader's history (ramp/feeders.go).

Tried, and no mend: undoing Feeder.floored(); probing every new task (agent/task.go `now != a.leased`); both.

If it is not mended, the row should come back for gentle jobs, with an expected failure.

## The fix

**Cause.** The first jobs start on a feeder that is a fraction of a second old. Its anchor follows the first readings, so the top stops them under their exchanges. Each later start then had the budget of jobs that swing from floor to peak, and lifted all of them by about 9 kW.

**Fix.** A job that draws all of its limit all the time cannot swing by more than the way from there to its peak. Once most jobs have lain flat so for 15 s, the budget for starts goes by a third of that way (`level/flat.go`).

**Result.** Four seeds swing by 0.9 to 1.5 U, where they swung by 3.5 to 5. A run of 20 minutes gives 2.6 U. With an exchange of 1,850 W, four seeds give 2.1 to 2.9 U. Jobs that are gentler still, and the first jobs' own rise, come under the open row of the first gentle jobs.

**Cost.** The refill is slower, and burns no more ballast. Over 20 minutes, goodput goes from 0.80 to 0.62 and the slowest job from 0.54 to 0.26. With an exchange of 1,400 W, which kept the promise before, they go from 0.86 to 0.74 and from 0.70 to 0.52. With 1,200 W nothing changes.

**Test.** `TestGentleJobsThatLostPowerKeepTheSwing`.

**On the large sites.** With this fix and the six that came with it, `halvard` is the same (0.9781, 0.57 U, no ballast, slowest job 0.95). `rough` keeps its 0.9438, no ballast and 0.79, and swings by 1.10 U where it swung by 1.15. So they were not run for each.

**What is left.** On slow, noisy accelerators, an independent tester (a model) saw 3.08 U on seed 11. `TestVeryGentleJobsRiseFromTheirFloorsWithinTheSwing` shows it.

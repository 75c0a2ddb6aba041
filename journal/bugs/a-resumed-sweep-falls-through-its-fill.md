# A sweep that resumes in step still falls through its fill

A developer (a model) traced `TestASweepThatResumesBesideQuickJobsKeepsTheSwing`, and built a mend that was not kept, since it failed three other tests. All figures are simulated.

**Causes.** As the sweep's first two compute phases end, a feeder falls 8 kW under its forecast with a fill of over 0.9.

1. A full fill is the compute phase's mean draw. But a least draw also fills that phase's dips, so the job draws more than that mean while it computes, and falls by the difference as it ends.
2. A stall's bunch is expected to fall unforeseen only while it is over `bunchedFrom`, 0.4 of the swing. This one can be 0.36 by its first end, and the fill has then sunk to 0.7.

**The attempt.** In `Agent.bend`, each bin of the rhythm's histogram counted at no less than the least draw of the present fill. In `Feeder.prepare`, under a fill of over 0.5, three times the bunch was expected to fall, while its swing was over half of the feeder's budget.

| change | swing | goodput | ballast |
|---|---|---|---|
| none, seeds 1 to 4 | 2.79 to 3.54 U | 0.872 | 4.1 to 4.5% |
| the first, seeds 1 to 12 | 2.38 to 3.27 U, with two over 3 | 0.872 | 3.7 to 4.6% |
| both, for any bunch over 0.1 of the swing, on eight seeds | 1.98 to 2.88 U | 0.872 | 3.8 to 4.7% |
| both, as above, on seeds 4, 8 and 9 | 2.95, 2.11 and 2.41 U | 0.871 | 3.8 to 4.6% |

The slowest job is at 0.89 to 0.91 throughout. With the third row, on seed 4101, `halvard` had a goodput of 0.9781 and a swing of 0.52 U, and `rough` 0.9438 and 1.21 U. Neither burnt ballast. Seed 4's lowest draw comes at the fourth end, when the bunch has been forgotten and the sweep is still in step.

**What it broke.** The third row made a site of 24 gentle jobs pass its bound as it emptied. The last row failed these, and no other test of `internal/lab/sim`:

- `TestAgentsThatRestartInAStallFillItForATightBudget`, by the second change, under an operator's budget.
- `TestARampKeepsTheSwingBudgetThroughAChangeOfLeader`, by the first, under an operator's budget.
- `TestNodesStandInForQuickJobsThatStall`, which kept the swing and burnt 6.8%. That was not traced.

**What else failed.** Writing least draws at once under a high fill, with the first change, left two seeds of four over 3 U.

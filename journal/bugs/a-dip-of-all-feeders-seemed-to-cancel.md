# A dip of all the feeders seemed to cancel

**Found by** a developer (a model). All figures are simulated.

**How it showed.** A sweep with a cycle of 20 s, in step on 20 feeders, swung by 2.90 to 3.10 U on four seeds.

**Cause.** The leader knew that the feeders dipped together, but still told them that a fifth or more of their wobbles cancelled. That doubled the width of each band.

**Fix.** The part that is taken to cancel goes to 0 as the sum of the dips passes what chance explains. Eight seeds swing by 2.46 to 2.60 U.

**Cost.** It is paid only while a shared dip is remembered. Goodput on that site falls from 0.922 to 0.913. Ballast goes from 14.9% to 14.1%, and the slowest job stays near 0.76.

**Test.** `TestASlowSweepOnManySmallFeedersKeepsTheSwing` in `internal/lab/sim`.

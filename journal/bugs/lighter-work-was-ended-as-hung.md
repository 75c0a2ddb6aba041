# Lighter work was ended as hung

**Found by** an independent tester (a model), on real processes. The simulator then showed the same beneath ballast.

A job trained at 650 W with exchanges at 480 W, and then evaluated at a steady 450 W. It was ended as hung. On a simulated sealed site, so was one that evaluated at 70% of its training draw.

**Cause.** Any draw up to the exchange's counted as rest. Beneath ballast, a peek went only just under the draw of the work that the job had done before.

**Fix.** A lull ends a job only at a draw under a fifth of the range, or at that of an exchange under half of it. In the second half of the span, one accelerator of the first rank peeks as deep as there is room for, and no job is ended until that is under half of the range. See [the design](../what-a-new-leader-knows.md).

**Cost.** A job that hangs at the draw of an exchange over half of the range is never ended. It is called possibly hung, and raises the alert. Work that draws as a hang does is a known issue.

**Test.** `TestOnlyALowDrawOrThatOfADeepExchangeIsClearlyNoWork` and `TestLighterWorkBeneathBallastIsNoHang`.

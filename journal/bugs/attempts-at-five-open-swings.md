# Attempts at five open swings

A developer (a model) made these brief attempts, and none was kept. All figures are simulated.

| test | attempt | result |
|---|---|---|
| `TestANetworkThatTurnsSlowKeepsTheSwing` | A node lends at most a quarter of its allocation, and a landing begins at 1.3 times its fill. | The swing fell from 14.6% of the cap to 7.0%, where 6.5% is allowed. Goodput around the fault fell from 0.960 to 0.938. |
| `TestAnOutageKeepsTheSwing` | The same. | It fell from 12.4% to 8.0%. Without the change the grants are 11% under the cap until the pledges end, so ballast alone cannot mend it. |
| `TestASweepThatResumesBesideQuickJobsKeepsTheSwing` | The bunch that is expected to fall is at least the part that was stuck. | Five seeds of eight broke, where four did, though the worst went from 3.99 to 3.47 U. Writing least draws sooner as well changed nothing. The dip comes at the sweep's first two ends, where a fill of 0.9 leaves a feeder 15 kW under its forecast. |
| `TestASwingBudgetAllowsForAnyFallOfTheBases` | `allowForBases` also acts under the default budget, while the minute's unseen move is a fall. | That case passed, at 2.72 U. The other two were not addressed, and no other site was tried. |
| `TestLongPausesAreSpreadWithinTheCredit` | No delay passes the credit. | It passed, but `TestALockWhosePausesOutlastTheCreditIsBroken` then swung by 4.35 U. |

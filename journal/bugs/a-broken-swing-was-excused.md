# A broken swing was excused, and a grid's limit switched 3 U off

**Found by** an independent reviewer (a model), who read the manual against the promise. All figures are simulated.

**How it showed.** A site swung by 84 U as its ballast went out, and neither `splay swing` nor the verdict called that a breach. Nor did they call a fall of 7 U one, if no job waited. A site with one wide limit of a grid swung by 7.2 U in a stall.

**Cause.** Both judges went by the budget of the ended jobs, and allowed for any end that nothing replaced. A grid's limit seals a site, which ends its feedback, and the corridor kept only what the operator had set.

**Fix.** Both judges go by the jobs that run. An end is excused only under the default budget, once no job swings, which is [a proven limit](../limits-of-three-u.md#1-work-ends-and-nothing-replaces-it). The leader gives the corridor one more bound, of 0.93 of the 3 U that the nodes have seen, unless the jobs are too few to pass it. We feared that least draws would hide the swings, so that this bound would shrink for ever. It stood still in runs of ten minutes.

**Cost.** A cell gives the swing, the goodput, the ballast and the slowest job of 80 jobs, on two seeds.

| under a grid's limit alone | before | after |
|---|---|---|
| The jobs stall. | 7.2 U, 0.944, 5.6%, 0.93 | 2.7 U, 0.941, 18.0%, 0.92 |
| Three quarters end. | 7.8 U, 0.616, 4.4%, 0.96 | 1.8 U, 0.614, 38.3%, 0.96 |
| The site fills. | 6.5 U, 0.760, 4.1%, 0.98 | 2.5 U, 0.578, 12.0%, 0.86 |

**What is left.** A raised cap is still excused under the default budget, and is a known issue.

**Tests.** `TestTheVerdictExcusesNoFallThatPassesTheThreeUThatIsLeft`, `TestTheStatusSaysThatASteepFallOfBallastBreaksThePromise` and `TestAGridsLimitLeavesTheDefaultBudgetInForce`.

# The draw rose to a raised cap outside the budget, and that was excused

**Found by** an independent reviewer (a model). All figures are simulated.

**How it showed.** When a cap that held 80 jobs down was raised, the draw swung by 6.1 U. The status applied no bound, and the verdict allowed the whole rise.

**Cause.** Under the default budget, the band took a raise as credit to use within 26 s.

**Fix.** That credit is gone, and so are the allowances for a raise and for the end of a curtailment. That site swings by 2.4 U.

**Cost.** On 21 generated sites with a cut and a raise or a curtailment, goodput over four minutes is about 0.91, and was about 0.92. The referee fails none. By splay's own verdict, which allows the raise nothing, one still breaks. A large site takes longer, since 3 U is a smaller part of its draw.

**What failed.** I also took out the quick refill of nodes that lost their power. The goodput of 160 gentle jobs fell from 0.94 to 0.54 over two minutes, and the site swung by 3.6 U in minutes that the referee had passed. So the refill stays, as a known issue.

**Tests.** `TestARaisedCapIsUsedWithinTheSwing`, `TestTheStatusGivesTheWholeRiseToARaisedCap`.

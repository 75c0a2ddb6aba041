# A deep dip in the compute phase was taken for the exchange

**Found by** runs of generated sites, by a model. All figures are simulated.

**How it showed.** Jobs with no hook went through 1,200, 2,000 and 1,650 W, and the last was their exchange. Their nodes gave swings of 800 W for a true 350, and the site swung by over 3 U.

**Cause.** The swing went by the low under which most energy could be handed back. That is the right choice for lending, and the wrong way to err for a budget.

**Fix.** The rhythm keeps that low. The swing goes by any shallower one that the draw comes down to, that lasts for 0.4 of the other or more, and that comes no more than once in a cycle. It must be seen twice, and be neither a limit's doing nor ballast's.

A model whose `Low` had been raised in this way, as a hook already could, was over its own `Rest`. The planner took that for a broken model, and so for a job with no rhythm. `Rest` now rises with it.

**Cost.** A job whose true exchange is the deep low, and that steps down on its way there, draws just the same. It is now given too small a swing, and burns ballast for it, unless it has a hook. Each cell gives the swing, goodput and ballast of 40 jobs on three seeds. The slowest job is at 0.95 to 0.97 in all. Rows with a star were measured when the shallow low had to last 0.7 of the other.

| the jobs | before | after |
|---|---|---|
| dip as they begin to compute, for about as long as the exchange * | over 3 U | 2.4 to 2.6 U, 0.997, 0.7 to 1.2% |
| dip there for up to twice as long | 5.3 to 6.0 U, 0.999, 0.01% | 2.0 to 2.3 U, 0.993, 2.3 to 3.3% |
| dip half way * | 3.7 to 4.7 U, 0.999, 0.1 to 0.4% | 2.3 to 2.6 U, 0.995, 1.2 to 2.6% |
| dip twice * | 5.0 to 5.7 U, 0.995, 0.1 to 1.5% | 2.2 to 2.4 U, 0.984, 7.7 to 8.4% |
| open with a forward pass, and have a deep exchange * | 2.1 U, 0.9996, 0.6 to 2.2% | the same |
| step down before a deep exchange * | 2.0 to 2.4 U, 0.9998, 0.01% | 0.8 to 1.1 U, 0.996, 1.0 to 2.5% |
| dip just before their exchange * | 4.1 to 4.8 U | the same |

**What is left.** The last row draws what an exchange, a forward pass and a backward pass do, which is the commonest job there is. To allow for it would give all of those a fraction of their swing. An exchange that is far briefer than the dips is missed too. `TestJobsThatDipJustBeforeTheirExchangeKeepTheSwing` is expected to fail.

**Tests.** `TestJobsThatDipWhileTheyComputeKeepTheSwing` in `internal/lab/sim`, and `TestTheSwingGoesByAShallowLowOnlyIfThatMayBeTheExchange` in `internal/power/rhythm`.

**A further cost.** An independent tester (a model) tried healthy jobs whose last third of compute draws 85 to 90%. That step is taken for the exchange. On real processes their goodput went from 0.9997 to 0.972, and in simulation 6 to 7.5% of the energy was ballast. Untried: take no low for a rival that is within a fifth of the high.

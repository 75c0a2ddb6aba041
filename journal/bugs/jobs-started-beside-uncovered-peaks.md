# Jobs started beside a silent node's peak that nothing covered

**Found by** a reviewer (a model), in a caveat of promise 3. The figures are simulated.

**How it showed.** Under a cap with 8 kW above the floors, one node of four died, whose peak was 11.2 kW. A job then started and took 3.2 kW more. Under a cap with 13 kW the same job waited.

**Cause.** Admission left the peaks out once they alone filled the cap, so that one dead node would not stop a small site. It also left them out wherever an equal share was over the least level.

**Fix.** On any site a job now starts only if all jobs' needs fit beside the peaks. One that cannot is parked, so it holds nobody back, and its reason names a silent node and `splay nodes down`. An urgent job may still replace the jobs that it preempts, if they needed as much, and starts once they have gone.

**Cost.** A small site with a dead node starts nothing until the node is heard, fenced or declared off.

At first that also held for idle nodes whose agents had been stopped in order, so nine of those kept the tenth idle. Such a node has said that it is at its floors with no task, and nobody can start one there, so it holds up no start by this rule. `TestIdleNodesThatWereStoppedInOrderHoldUpNoStart` shows that.

**Two rows were waits for something real.** The dead node's peak is one. The other is a failed card that no guard has watched, which [may be at any limit](floored-cards-forgotten-at-restart.md). Its job's reason named neither the node nor the way out, and now names both.

**Tried and dropped.** A running job keeps an equal share, which may be more than it needs. The commit "Try counting each job at its equal share beside silent nodes' peaks" admitted by that. On two nodes whose cap is three quarters of their peaks, no full job then ran while one was dead, so neither `--requeue-after` nor a restore could do what the manual says. It broke four tests of those and of fencing, and it did nothing about the jobs that were running already. That remainder has a row.

**Tests.** `TestNoJobStartsBesideASilentPeakThatNothingCovers` showed the start before the fix. `TestBesideAnUncoveredPeakAJobStartsOnlyInThePlaceOfOthers`, `TestAJobThatOneDeadNodeKeepsOffAnIdleSiteNamesItAndTheWayOut` and `TestNoJobStartsOnTheWattsOfFailedAccelerators` have the rest.

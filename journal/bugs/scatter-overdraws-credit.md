# Scattering cost a job twice its credit

**Found by** an independent tester (a model), on real processes with simulated accelerators.

**How it showed.** 24 like jobs with a cycle of 2 s, whose every eighth exchange is 3 s longer, began in step. Some lost 17 s in 130 s. Three cycles and 2% of the time are 8.6 s.

**Cause.** Such jobs are spread over their whole pattern, which is 19 s long. The credit was counted in cycles but charged in periods of that pattern, and every job was charged its cohort's mean delay and not its own. A new leader also gave every job a full credit.

**Fix.** Each job pays for its own delay in seconds, at 1.3 times its length, since a job can lose more than it was ordered to. A delay that the credit does not cover is shortened by whole cycles. The shifts that follow a first shared pause are charged too, and a new leader charges each job's last order. The worst job now loses about 5 s on eight simulated seeds.

**Cost.** Patterns that are longer than three cycles are spread less evenly, and ballast fills what is left: 0.9% of the energy in that scenario, where it was 1.1%. Shifts for a rare pause may still pass the credit, because without ballast nothing else keeps the swing.

**What failed.** Holding 0.9 cycles of the credit back left jobs that pause every second cycle in step, at 5.9 U. Without the charge for shifts the worst job still lost 9.8 s.

**Test.** `TestNoJobIsDelayedByMoreThanItsOwnCredit` in `internal/power/scatter`.

## The credit then left a lock in place

Another tester (a model) found that jobs with a cycle of 2 s, whose every fourth exchange is 8 s longer, stayed at 4.7 U with no ballast. No delay of three cycles can spread a pause of four. While the site is past its budget, such a cohort now gets its whole delay, and gets no more until it has earned a cycle of credit again. It swings by 1.9 U. `TestALockWhosePausesOutlastTheCreditIsBroken` in `internal/lab/sim` shows it.

Such a lock, like a shift for a rare pause, still costs a job more than its credit. `TestLongPausesAreSpreadWithinTheCredit` shows both, and is expected to fail.

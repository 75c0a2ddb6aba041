# After a slow start, a gang's failure was taken for its time limit

**Found by** an independent tester (a model), on real processes. It is the cost of [dating a failure by both counts of the limit](gang-limit-taken-for-failure.md).

**How it showed.** Slow disks held a gang's commands up for 12 s. One rank exited with code 3 at 10 s of a 20 s limit, while its agent was down until after the limit. The job failed for time, with its retry unused.

**Cause.** `failedFirst` counted the limit from the earlier of `CountedFrom` and `RunningFrom`, to leave out time that the controllers skipped. `RunningFrom` does not move when a claim is repeated, so the wait before the first command was counted as running time.

**Fix.** The second count now begins at the earliest start that [a rank has reported](late-rank-regains-time.md), with no time skipped. If none has, it begins where it did.

**Not chosen.** Counting from the oldest claim that stands is unsafe, since a node drops its claim when its task is released. So is keeping the wait for the last repeat of a claim, since a repeat that an outage held up comes long after the command began. Either would make a failure at the limit seem early.

**Cost.** If only a late rank has reported, and the controllers have also restarted, a failure at the first rank's limit can be taken for the cause, and the job retried.

**Test.** `TestAGangsFailureStandsAfterASlowStart`.

An independent checker of changed tests (a model) noticed that the mended test had gained a rank's report, and that its first scenario, in which no rank reports, still fails. That is `TestAGangsFailureStandsAfterASlowStartThatNoRankReports`.

**Second fix.** A task's end says how long it lasted, and the last end of an attempt already moves `RunningFrom` to when the first command began. So a failure that seems to be past the limit, while no rank has reported, is kept in `Ending.Doubted` and judged again then. It must still come before any order, and before the limit by the controllers' count. Judging it by the ranks that have been heard so far was not chosen: a late rank's own start would make its failure at the first rank's limit seem early. This adds a field to format 2. `TestTheEndsOfAGangShowWhetherItFailedBeforeItsLimit` tests it, with both orders of the reports.

**Still open.** If a node reboots before it is heard, its task's end does not say when it began. A rank that began at once and whose repeated claim was held up then leaves the same record as one that began after the repeat. The peer's failure is past the limit in the one history and before it in the other, so no rule on that record is right in both, and the limit is preferred since it runs nothing twice. The ends in `TestAGangsFailureStandsAfterASlowStartThatNoRankReports` say no such thing, and it is expected to fail.

**Since then.** What is open here was ended by [the barrier](../gangs-start-at-a-barrier.md).

# A time limit ran before its command began

An independent tester (a model) slowed a node's syncs, and in recorded runs paused its agent and slowed a link. A job that needed 2 s of its 6 failed for time, sometimes with an empty log.

The leader counts a limit from the node's claim, and the node may begin the command much later.

A node whose claim is over a second old when all is ready now repeats it, and the state counts from the repeat. If the job has been told to stop by then, the command never begins, and the job is queued again. If the repeat fails or is slow, the command begins after 2 s at most, and the node goes on repeating. The supervisor's own deadline is set last, and still bounds every command. That alone was not enough: where the syncs took longer than the whole limit, the job was queued again and again. So the node also repeats the claim every quarter of the limit while it readies the task. The cost is a few more entries in the log for a late start.

At first any node's repeat moved the whole gang's count. Another independent tester (a model) made one rank 8 s late: the prompt rank was then killed by its own supervisor before the late one had been warned, and their joint checkpoint was lost. Each claim now keeps its time, and the limit counts from the oldest. `TestAGangsTimeLimitCountsFromItsFirstCommand` shows that.

Having the node ignore an early order was not possible, since an order to stop does not say why it was given.

Until an upgrade is finished there are no claims, so the state counts the limit from the placement, and a job whose node was unheard just then failed for time. An independent tester (a model) found that on real processes. A node learns of a job only in the answer to a request. So if the leader knows that none of a job's nodes has been heard since the placement, it now counts from the return of the first. `TestUntilAnUpgradeEndsALateCommandHasItsWholeLimit` shows that. It is kept in the leader's memory, since format 1 has no place for it that c5e4e74 would apply alike. So a change of leader loses it, and it misses a node that was heard in the half second before the placement, or is silent for under 2 s. A wider window would give a second limit to jobs that had begun. `TestUntilAnUpgradeEndsANewLeaderKnowsThatACommandIsLate` shows the first of these, and is expected to fail.

No full fix is possible before format 2. A controller of c5e4e74 may lead at any time, and it counts from the placement. The only entry of format 1 that moves a limit moves those of all jobs, so nothing can be logged that would hold it back for one. An upgraded successor sees the same state whether the node fell silent before it learned of the job or after. Only the node's first request on its return tells them apart, and that may go to a server of c5e4e74, which does not pass it on. Passing it on where both are upgraded would narrow the bug at the price of a new message that is useless once the upgrade ends, and was not built.

`TestATimeLimitCountsFromTheLastRepeatOfAClaim`, `TestACommandThatIsHeldUpPastItsStopNeverBegins` and `TestACommandThatBeginsLateRepeatsItsClaimUntilItIsHeard` show it.

**Since then.** What is open here was ended by [the barrier](../gangs-start-at-a-barrier.md).

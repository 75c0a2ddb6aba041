# A job that ended in an outage was said to have run until the end of it

**Found by** an independent tester (a model). A command of 5 s with `--time 10s` ended while the controller was down, and showed "Ran for: 26s". Its user's recent use was charged for as long.

**Cause.** A task's report had no time, so the attempt ended at the time of the log's entry.

**Fix.** The report says how long ago the task ended, which compares no two clocks. The supervisor writes the time since boot into the result, and the agent adds the time for which it has repeated the report, which covers adopted and simulated jobs too. From version 2 the job keeps the latest end among its tasks, bounded by the attempt's start and the entry's time. That gives its end, its running time and its user's charge. No outcome depends on it, and a retry's back-off still counts from the entry.

The field is the last of its struct on the wire, and optional in the log. So an agent, supervisor, allocator or controller of c5e4e74 leaves it out, and the job then ends as it did before. A job's record grows by 11 bytes.

**Rejected.** Reporting how long the task ran needs no clock to survive a reboot, but dates the end too early if the task started late. The result file's time of day can be wrong by any amount.

**What remains.** After a reboot the task is known only to have ended before that boot. A lost task, an adopted or simulated job that ends while its agent is down, and the wait of a placed job for a node that is down still count in full. `TestRunningTimeLeavesOutTheTimeThatANodeWasDown` shows the first and the last of these, and is expected to fail.

**Tests.** `TestAnAttemptEndsWhenItsLastTaskDidAndNotWhenThatIsHeard` in `state`, `TestARepeatedReportSaysHowLongAgoTheTaskEnded` in `agent`, `TestTheNextAgentKnowsHowLongAgoATaskEnded` in `runner`, and a case of `TestARestartForgetsNoUse` in `admit`.

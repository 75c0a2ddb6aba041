# A job that ended in an outage was said to have run until the end of it

**Found by** an independent tester (a model). A command of 5 s with `--time 10s` ended while the controller was down, and showed "Ran for: 26s". Its user's recent use was charged for as long.

**Cause.** A task's report had no time, so the attempt ended at the time of the log's entry.

**Fix.** The report says how long ago the task ended, which compares no two clocks. The supervisor writes the time since boot into the result, and the agent adds the time for which it has repeated the report, which covers adopted and simulated jobs too. From version 2 the job keeps the latest end among its tasks, bounded by the attempt's start and the entry's time. That gives its end, its running time and its user's charge. No outcome depends on it, and a retry's back-off still counts from the entry.

The field is the last of its struct on the wire, and optional in the log. So an agent, supervisor, allocator or controller of c5e4e74 leaves it out, and the job then ends as it did before. A job's record grows by 11 bytes.

**Rejected.** The result file's time of day can be wrong by any amount.

Reboots, lost tasks and late starts are in [a later entry](running-time-across-a-reboot.md).

**Tests.** `TestAnAttemptEndsWhenItsLastTaskDidAndNotWhenThatIsHeard` in `state`, `TestARepeatedReportSaysHowLongAgoTheTaskEnded` in `agent`, `TestTheNextAgentKnowsHowLongAgoATaskEnded` in `runner`, and a case of `TestARestartForgetsNoUse` in `admit`.

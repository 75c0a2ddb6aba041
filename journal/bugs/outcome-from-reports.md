# An order to stop decided a job's fate

Found by an independent tester (a model), in several forms.

## How it showed

- A job that exited with 0 well inside its time limit was `failed: passed its time limit`, if its agent or the controllers were down at the limit, or a leftover helper took its 10 s to die.
- A task that was lost with its node, or that never began, was failed for its limit too, and was not queued again.
- A gang placed on a node that had just died was charged for the failure of its other rank.
- Six nodes with full disks failed a job that never started.
- A job that was stopped or cancelled showed exit code 0.
- A job that had failed by itself just before it was preempted ran again, though it had no retries. So did one that failed on a node that had been set aside.
- After an outage, a gang that had reached its limit ran again if the failure of the second rank was heard before the stop of the first.

## The cause

The applier fixed the outcome and the counters when it ordered the stop, or at the first bad report. Three special cases could overturn that, and every other late report was dropped.

## The fix

From V2 on, a stopping job collects facts in `Job.Ending`, and `conclude` works out the outcome once, when the last task has reported. A node's fault explains any failure of the other ranks.
An order counts only if it really cut a task short. Otherwise the tasks' own ends stand. An attempt that is already stopping when the cluster comes to V2 ends by the old rules.

Nodes report a task that never started as `TaskUnstarted`. A gang with a typing error can fail before its last rank has begun, and must not run six times for that. So such a report is the node's fault only if it
comes 3 s or more after the placement. A time limit counts from the first claim of a task, so a command that starts late gets all of its time.

## What it cost

A node that was set aside is still tried with a real job, and that job now pays for a failure. In the simulated two hours of `TestABadNodeTakesFewJobsWithNoRetriesAndComesBackOnceMended`, a bad node takes 12 jobs
with no retries, where it took 3 and ran others twice. Keeping such jobs off the node was rejected, since a site where nobody asks for retries would then never get the node back.

Reports carried no times at first, so if one rank of a gang had failed unheard and another was then stopped by an order, the order was taken for the cause. [That was mended later](gang-failure-overruled.md).

A task that finished on a node which is fenced or removed before it can say so still runs again. The controllers see the same silence as from a task that was cut short, so no rule can tell the two apart.

## Tests

`TestTheTasksReportsDecideTheOutcome` and the others in `internal/cluster/state/ending_test.go`, and `TestATimeLimitCountsFromTheFirstCommandsStart`.

## During an upgrade

Another tester (a model) showed that the fix waited for the upgrade's last step. While the cluster still writes format 1, the order to stop decides, so a job that finished in time during an outage was failed for time.

The applier cannot change until then, but the leader can. It now gives the order only once a node that holds the job has been heard after the deadline, and has had half a second to report an end. So in format 1 a time limit is enforced up to a second later, and not at all while every node of the job is silent, when none could obey. `TestUntilAnUpgradeEndsNoJobIsFailedForTimeUnheard` shows it.

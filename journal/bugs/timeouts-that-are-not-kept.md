# Two attempts at once under `--requeue-after`

An independent tester (a model) reproduced two ways in which a task outlived the timeout that the leader waits for.

## An agent that knows no timeout

An agent of release 36032d4 ignores the option, and the leader queued its job again all the same. An agent that makes no claim and does not name its release now has a claim made for it, which says so.
The leader never times such a task out, so its job waits for the node as any other does. `TestAJobWaitsForAnAgentThatMayNotKeepItsTimeout` shows it. Such an agent still ignores `--grace`, `--cpus`, `--mem` and an array's index.

## A machine that is frozen

A machine that is suspended or paused as a whole may resume after the next attempt has begun. Its task then runs until its supervisor is scheduled, sees the deadline past, and kills it.

No fix is possible within splay. Take one run in which the machine has died, and another in which it is frozen for longer than any wait. The controllers receive the same messages in both, and the option requires them to start the next attempt in the first, so they start it in the second.
On the machine, nothing of splay's can run before the task does, since the kernel may resume any thread first and a write may already be in a device's queue. Only the storage could refuse that write, by `SPLAY_ATTEMPT`, or a fence could cut the power.

The harm is as short as the supervisor can make it, because its clock counts a suspend and an expired task gets no grace period. `TestAFrozenTaskWritesNothingAfterItsDeadline` is marked as expected to fail.

# Ended tasks piled up on a node, until a restart of its agent killed running jobs

**How it showed.** An independent tester (a model) copied one real task's record 300,000 times, which is a week of a task every 2 s, and restarted the agent. It served nothing for 9 s, and a job with `--requeue-after 10s` was killed. The records would take 4.6 GiB, of which the limit of 1 GiB counted only the logs.

**The cause.** Directories were bounded only by their age, and a new agent looked into each twice, one at a time, before it renewed anything.

**The fix.** A node keeps at most 50,000 ended tasks, and drops the oldest of the user who has most, as it does for the logs' bytes. A new agent makes one call for each directory, from 16 goroutines. That alone did not pass the tester's case on a busy machine, since sorting and scanning the names cost as much. With that gone too, 300,000 records in memory take 0.8 s on four shared cores.

**The cost.** A user who runs over 50,000 tasks on one node in a week loses the oldest logs sooner.

**The test.** `TestShortTasksLeaveABoundedNumberOfDirectories`.

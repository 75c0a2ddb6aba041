# A node that kept losing a job was given it until it failed

**Found by** an independent tester (a model), on real processes.

**How it showed.** A node rebooted whenever it was loaded. A job went back to it six times and failed, while a healthy node was idle. The node was never set aside.

**Cause.** Only a failure or an unfit node was blamed. Placement takes the node that was freed last, which is the one that has just lost the job.

**Fix.** The applier tells the admitter of each loss, and stores nothing more, so no entry is applied differently. The job then prefers other nodes. Three losses in a row, each within a minute of the start by the node's own record, set the node aside. The tasks that a node had at one time count once, and a job that was lost on other nodes too does not count.

**Tried.** A wait of 10 minutes from the second loss on failed 2 of 800 trials of the simulated fault search, in which a job still waited beside its idle node 3 minutes after all had healed. So did keeping all of a user's jobs off the node for 10 minutes, as after three failures.

**Undone.** A job then kept off a node that had lost it twice, for 30 s and longer each time, and losses counted in one streak with failures. Another tester (a model) found three regressions. Backfill gave the barred node to a job of a lower priority with no time limit, so after two power cuts urgent jobs waited for good. The bar came back at every later requeue. One reboot kept retries off a healthy node, and let one user's broken sweep set it aside. The bar is gone, and losses have a streak of their own.

**Not chosen.** Entering the node in `Job.FailedOn` would change what old entries do. It would also leave a job waiting for 10 minutes beside its idle node after any single reboot on a full site.

**Cost.** On a full site, a job still goes back to a bad node whenever that is not set aside, and it used up its five losses there. Format 3 stores which nodes lost it, and counts different ones: five of those, or 20 losses in all, so that a job which kills its only node still ends. That bars no node, so it has none of the three regressions. The record is in each controller's memory, as that of suspect nodes is, so a leader that has just started from a snapshot learns it again from the next losses.

**Tests.** Those of `internal/cluster/admit/lost_test.go`. The new placements changed the course of `TestRatedSearch`, which then never saw a bucket half spent, as it must. Only 6 of 1,200 trials did, so any change had about one chance in three of failing it. Each trial now goes on for another minute under the same checks, and 17 of the 200 get there.

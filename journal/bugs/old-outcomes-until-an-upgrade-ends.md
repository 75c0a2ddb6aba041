# Jobs get the old release's wrong outcomes until an upgrade ends

**Found by** an independent tester (a model), who ran about 40 cases of mended bugs on a cluster that had one controller of c5e4e74 left. Twelve failed there, and passed once that controller was upgraded. A job that had exited with 0 was failed for its time limit, failed jobs ran again, a gang was charged for a dead node, an attempt started twice, exit codes read 0, and two jobs shared a `MASTER_PORT`. A fence hit a node that had returned, full disks failed a job, one user freed another's key, and a priority passed a lowered quota. The manual did not say so.

**Cause.** Each of those fixes that was traced is a new rule for applying the log, or needs a field that format 1 lacks. They wait for format 2.

**Why it stays open.** A controller of c5e4e74 applies the same log by its own rules, and may lead at any time. If the new ones applied other rules, the replicas would disagree about which jobs run, and a job could run twice at once. A new leader could mend some outcomes by writing other entries, but that would be a second copy of the rules for ending a job, which would hold only while a new controller leads. It was not tried.

**What was done.** The README and the upgrade steps now say so. `TestUntilAnUpgradeEndsTheTasksReportsDecideTheOutcome` shows the first case, and is marked as expected to fail.

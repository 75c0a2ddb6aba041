# Slurm's jobs took the watts that a reclaim had freed

**Found by** an independent tester (a model), on a site with both splay's queue and Slurm under one cap. A job of 4 accelerators within its guarantee preempted a borrower of 4, and an older job at Slurm's gate took the watts. So it preempted again, and three borrowers were stopped within 3 s.

**Cause.** The line that both queues share went only by priority and age, and nothing kept a victim's watts for the job that had stopped it.

**Fix.** A job that has preempted stands ahead of every claim that has yet to start.

**What it costs.** Another scheduler's job of a higher priority waits for that one start.

**Test.** `TestAJobThatHasPreemptedIsAheadOfOlderClaims`.

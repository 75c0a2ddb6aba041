# A test counted Slurm's own backfill against splay

**Who found it.** CI, where `TestSlurmsSmallJobsDoNotStarveALargeOne` failed on a commit that had passed it an hour before.

**How it showed.** The test lets six small jobs pass a large one. In 24 runs beside each other, seven passed it in five, and three to six in the rest.

**Cause.** The count began at the large job's submission. Slurm then keeps two of three nodes for it, chosen by the running jobs' time limits, which are all alike. It backfills the third for as long as the two take to empty. In a run that failed, a job of 8 s had begun on a kept node just as the large one was submitted. Slurm put five more on the third node meanwhile, and there were watts for them. Once the large job was at the gate, none passed it. So the count depended on which nodes Slurm chose, and its bound dated from the design in which splay steered Slurm by licences.

**A wrong guess.** The three requeued jobs in the failure's listing suggested that way had been made late, or on the wrong node. It was made within a second, on a node that the large job then got.

**Not built.** The service could keep watts for a pending job, at the nodes and time that Slurm plans for it. That brings back [a job that lacked a node and kept a partition idle](slurm-job-that-lacks-nodes.md), and the guessing of placements that [the gate replaced](../admitting-a-real-placement.md). The large job is not starved, since it waits only for jobs that began before it was placed. The manual now says so.

**Fix.** The workload and the bound of six stand. Jobs that Slurm's log shows it to have placed on the third node, while the large job was pending, are not counted. Two exact checks are new. No job may be let through between the service's first word on the large job and its start, where the old test allowed up to six. `TestWayIsMadeAtOnceAndSoonAgain` pins the two delays that the old count had once caught by chance.

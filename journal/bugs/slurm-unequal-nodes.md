# A job on one large node got the licences of two

An independent tester (a model) submitted one task of 48 processors and 8 accelerators to nodes of 64, 16 and 16 processors. It asked for 16 licences, and never started under a cap that powered 13. `--overcommit` did the same on equal nodes.

**Cause.** The plugin divided by the partition's mean processors, and gave every task its own.

**Fix.** It reads each node's processors from `slurm.conf`, by the rules of Slurm's `_parse_nodename`. It takes the nodes that the job names, and then the largest, leaving out those that are excluded or have too few accelerators. Slurm 22.05 does not show `--overcommit` to a plugin, but `slurm_opt_create_job_desc` then lowers `min_cpus`, so a new job is counted by that.

**Set aside.** Dividing by the largest node gives too few licences to a job that needs the small nodes too.

**Cost.** Where the large nodes are busy, Slurm may spread a job over more small ones. The rest are then counted once it runs, as before, but that can now happen to more jobs.

**Test.** `TestSlurmsJobOnUnequalNodesWaitsForTheFewestThatHoldIt`, which needs a real Slurm to run the plugin.

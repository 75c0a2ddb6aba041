# Slurm's hold during an outage

A model that read the source found that Slurm went on starting jobs while splay or the hold was down. An independent tester (a model) found that a hold which started during an outage extended no time limit.

**Cause.** The last reservation was left standing, and the governed nodes were known only from memory.

**Fix.** The hold withholds every licence when it stops or the controllers are silent for 5 s, so no job with accelerators starts then. Until it has heard which nodes are governed it extends the limits on all. A reservation that begins in the future cannot cover a killed hold, because Slurm counts it against every job that would still be running.

**Tests.** `TestNothingStartsWithoutSplayUnlessItOnlyWatches` and `TestAServiceThatStartsDuringAnOutageExtendsLimits`.

**Later.** An independent tester (a model) found that this stopped a site that was all in the shadow, and extended its limits, if the hold restarted during the outage. That the nodes were in the shadow was known only from memory. It is now noted in Slurm, by an empty reservation. The first test above and `TestAServiceThatStartsDuringAnOutageLeavesJobsInTheShadowAlone` show it.

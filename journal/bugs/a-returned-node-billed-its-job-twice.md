# A node that was declared off by mistake billed its job twice

**Found by** an independent tester (a model). A Slurm job ran on two nodes. One's agent died, the operator declared that node off, and the agent returned. The job was billed 1,656 accelerator-seconds, where 1,232 was the most possible. 0.6.0 did not have the fault.

**Cause.** Declaring a node off now ends its adopted tasks and forgets its work. The returning node declared the work with its whole age, and all of that was billed as time before an adoption.

**Fix.** The node keeps, for each gang, the time up to which its task was billed. Work that is declared again counts from then, or from its own beginning if that is later.

**What it costs.** One small record for each ended task, until the node next declares work.

**Test.** `TestWorkOnANodeThatWasDeclaredOffIsBilledOnce`.

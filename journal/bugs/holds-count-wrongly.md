# The holds could not tell their own jobs from others

An independent tester (a model) found that a job that was slow to start hid other work, so too much started. Others waited for ever behind a dead node's job, a workload's finished pods, a workload that ran before the check, or room kept for a job that could not fit. Slurm also refused to make `splay-next` beside other work.

**Cause.** The holds subtracted one total from another, and kept room for any job that an empty site could power.

**Fix.** `GetRoom` can list each node's gangs and whether it is silent. The holds compare that with Slurm's nodes and Kueue's workloads, and keep room only for a job that fits beside the lasting other work. A reservation that Slurm will not make is made empty and grown. Each call now walks the nodes, and a binding cap costs one more `sinfo` a second.

Still open: a hold only reads, so splay's own queue can spend the watts of a job that is starting. Reserving them would let a viewer's token stop the queue.

**Tests.** `TestSlurmsNodesAreComparedWithSplays` and `TestEachAcceleratorIsCountedOnce`.

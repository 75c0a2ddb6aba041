# `--mem` reserved nothing for ten seconds after an upgrade from 064e19d

**Found by** an independent tester (a model), on real processes. Two jobs that each asked for 60% of a node's memory ran together.

**Cause.** A node that had stated no resources had room for anything, which was a rule for agents of 064e19d. An upgraded agent states them only when it next repeats its enrolment.

**Tried and undone.** From format 4 such a node had nothing to reserve, which passed the tester's script. But the nodes of a simulated site never state any either, so a job with `--mem` waited there for ever. To have them state some was weighed, but they would then be given jobs with no accelerator, which they cannot run.

**Fix.** The same rule, but only for a node that has a log server, as every node does that runs commands. A job with `--mem` or `--cpus` waits for its word, which costs up to 10 s, once.

**Test.** `TestARequestWaitsUntilAnUpgradedNodeSaysWhatItHas`. Its node now has an address, as a real one does, and enrols before the upgrade.

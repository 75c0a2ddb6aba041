# Open: `--mem` reserves nothing for ten seconds after an upgrade from 064e19d

**Found by** an independent tester (a model), on real processes. Two jobs that each asked for 60% of a node's memory ran together.

**Cause.** A node that had stated no resources had room for anything, which was a rule for agents of 064e19d. An upgraded agent states them only when it next repeats its enrolment.

**Tried and undone.** From format 4 such a node had nothing to reserve, which passed the tester's script. But the nodes of a simulated site never state any either, so a job with `--mem` waited there for ever. A mend must first have those say what they have.

**Test.** `TestARequestWaitsUntilAnUpgradedNodeSaysWhatItHas` is expected to fail.

# `--mem` reserved nothing for ten seconds after an upgrade from 064e19d

**Found by** an independent tester (a model), on real processes. Two jobs that each asked for 60% of a node's memory ran together.

**Cause.** A node that had stated no resources had room for anything, which was a rule for agents of 064e19d. An upgraded agent states them only when it next repeats its enrolment.

**Fix.** From format 4 such a node has nothing to reserve, so a job with `--mem` or `--cpus` waits for its word. That costs up to 10 s, once.

**Test.** `TestARequestWaitsUntilAnUpgradedNodeSaysWhatItHas`, which fails without the fix.

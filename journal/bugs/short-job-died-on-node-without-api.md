# A short job failed unrun on a node that could not reach the API

**Found by** an independent tester (a model), on real processes.

**How it showed.** A node's TCP to the controllers was dropped while its UDP passed. A job with `--time 20s` was stopped for its limit there six times and failed, though no command had begun and another node was idle.

**Cause.** With no claim, the limit counts from the placement. The stop came before the 30 to 40 s after which the node gives up as unfit, so the task was reported as never started. That costs a loss, and [a loss blamed no node](lost-job-went-back-to-its-node.md).

**Fix.** The leader orders no stop for a time limit in the first minute of an attempt of which no command can have begun. So the node gives up and is set aside, at no cost to the job. If another rank has begun, the limit holds. A gang that needed that node could so still fail, which was [fixed later](short-gang-fails-beside-node-without-api.md).

**Cost.** A short job holds such a node for up to a minute, which may be longer than backfill reckoned with.

**Tests.** `TestAShortTimeLimitLeavesANodeTimeToSayThatItCannotStartATask` and `TestALostJobPrefersAnotherNode`.

# A set-up was timed from an agent's restart

**Found by** an independent tester (a model), by reading, and shown in simulation. The tests had restarted agents only once a job worked.

A job with `--stall-after 10s` took six minutes to set up. Its agents restarted half a minute before the end of that, as they would in an upgrade. After one crash, each later attempt was ended as hung 313 s into its set-up. In 1,500 s the job had four attempts and kept 35 s of work. With no restart of the agents it had two, and kept 775 s.

**Cause.** An agent timed a set-up from its own first reading, so the job's was on record as half a minute. A later attempt gets three times that, or five minutes. The record could never be put right, since no attempt lived to compute again.

**Fix.** An agent hands the time of that first reading to the next, with the rest of what the task has shown. `TestAgentsThatRestartDuringASetUpCostNoLaterAttempt` has the case.

**What is left.** If every agent of a job loses its file of counts in such a restart, the set-up is still timed short. A restart that really needs over five minutes and three times the first set-up, as to replay its data up to a checkpoint, uses up its retries in the same way. [The manual](../../docs/tasks/stops.md) gives that rule, and a longer `--stall-after` avoids it.

**Since then.** [No set-up is ended](a-slow-set-up-was-ended-as-hung.md).

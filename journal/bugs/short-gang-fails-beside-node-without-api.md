# A short gang failed beside a node that could not reach the API

**Found by** an independent tester (a model), on real processes.

**How it showed.** One of two nodes kept its leases but could not reach the API. A gang of both with `--time 15s` failed after six attempts and 106 s, and never had both of its ranks. With no limit it ran once the link was back, and with a spare node it ran at its second attempt.

**Cause.** [The fix for a short job on such a node](short-job-died-on-node-without-api.md) holds the limit back only while no rank has begun. Here the sound rank began, so the stop came before the 30 to 40 s after which the other node would say that it is unfit. That node reported its task as never started, which `takeReport` charges to the job as a loss. A node whose user database did not answer did the same.

**Fix.** A node that is told to stop a task while it waits for the API or the user database asks once more, for up to 5 s. If it still has leases and gets no answer, it reports the task as unfit, as it does when its disk holds a task up. That costs the job nothing, and needs no new rule in the applier. The question to the API makes no claim, and the one to the user database is not about the submitter where jobs run as their submitters.

**Not chosen.** Judging by how long the calls had failed before the stop would leave the bug for limits of a few seconds, or else set a sound node aside for one slow call. Holding the stop back would not do, since the sound rank's supervisor keeps the limit by itself.

**Cost.** A task on such a node takes 5 s longer to stop. A node can now be set aside after 5 s without an answer, where it took 30 s, but only if an order to stop has just shown that the controllers work.

**Tests.** `TestAStoppedTaskIsUnfitOnlyIfItsNodeStillCannotReachTheAPI` and `TestAStoppedTaskIsUnfitOnlyIfTheUserDatabaseAnswersNothing` in `runner` fail without the fix. `TestAShortGangPaysNothingForANodeThatCannotReachTheAPI` in `controller` plays the node's part, and shows that its report costs the job nothing.

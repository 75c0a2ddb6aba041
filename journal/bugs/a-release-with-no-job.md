# `splay release` with an unset variable seemed to succeed

**How it showed.** An independent tester (a model) gave this as a lead. An operator's `splay release $JOB` printed "the queue is released", and the job stayed held. A bare `splay hold` or `splay cancel` was already refused.

**The cause.** With no job, the command ends a restore's hold, and that succeeds even if none stands.

**The fix.** It says when it has nothing to release.

**What is left.** During a restore the same slip ends the restore's hold, since it is the very command that the manual gives for that. Refusing it, or failing on a repeat, would break every restore script. `splay cancel --user ada $JOB` is likewise the manual's way to cancel all of her jobs. A quoted empty argument is refused by all three commands.

**The test.** `TestAReleaseWithNoJobSaysThatItReleasesNone`.

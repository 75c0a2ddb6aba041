# A job that had only saved was done, once its notice was withdrawn

**Found by** an independent tester (a model), on real processes of 0.6.0. A preemptible job was saving on notice of a curtailment when another job finished, so the leader spared it. It exited with 0, was `done`, and its dependant ran on a fraction of the work. `splay curtail end` did the same, and so did an exit that the kernel had not finished when SIGTERM was due.

**Cause.** The supervisor judged an exit by the notice that stood at that instant, and only on one of its two paths to a command's own end. Reading the code showed a third hole: a command that exited at the sight of the file of notice, before SIGTERM, counted as having ended by itself.

**Fix.** The supervisor keeps the notice once it is given, and adds it to the result in one place. A command that was running when the file was written counts as stopped. See [the design](../one-outcome-from-facts.md).

**Cost.** A spared job that goes on and later finishes is started once more. The same holds for a job with no handler, since it may have read the file.

**Tests.** `TestANoticeIsNeverTakenBack`, `TestASaveThatEndsJustAsTheStopComesIsNoSuccess` and `TestAnExitAtTheSightOfTheFileIsNoSuccess`.

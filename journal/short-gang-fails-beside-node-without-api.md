# A short gang fails beside a node that cannot reach the API

This bug is open. It was found too late for a fix to be tested, and none was tried.

**Found by** an independent tester (a model), on real processes.

**How it showed.** One of two nodes kept its leases but could not reach the API. A gang of both with `--time 15s` failed after six attempts and 106 s, and never had both of its ranks. With no limit it ran once the link was back, and with a spare node it ran at its second attempt.

**Cause.** [The fix for a short job on such a node](short-job-died-on-node-without-api.md) holds the limit back only while no rank has begun. Here the sound rank begins, so the stop comes before the 30 to 40 s after which the other node would say that it is unfit. That node reports its task as never started, which `takeReport` charges to the job as a loss.

**Likeliest fix.** A node that is told to stop a task while its calls for the command are failing should report it as unfit, as it does when its disk holds a task up. That costs the job nothing, and needs no new rule in the applier. It must take several seconds of failed calls, or any early stop would set a sound node aside. Holding the stop back instead would not do, since the sound rank's supervisor keeps the limit by itself.

**Test.** `TestAShortGangPaysNothingForANodeThatCannotReachTheAPI` in `controller` is expected to fail. It plays the node's part, so a fix in the node must change what it reports there, and needs a test in `runner` too.

# A restore called a job done that had requeued itself

**How it showed.** An independent tester (a model), who was sent to break the fixes of 0.7.0, took a backup during a job's first attempt, on real processes. The job saved, requeued itself and exited with 0. After the restore it was `done`, and its dependant ran on half of its work.

**The cause.** Only the lost cluster knew of the requeue. The restored one assigned the attempt again, and the node gave it the stored result.

**The fix.** A node leaves a mark in the task's directory when an assignment says that the attempt was requeued. If a later assignment lacks that cause, it reports the task as stopped. The tester proposed going by a later attempt's directory, but that attempt may have run on another node.

**The cost.** A job that had just finished as somebody requeued it runs once more after such a restore.

**The test.** `TestARestoredClusterIsToldThatARequeuedTaskWasStopped`.

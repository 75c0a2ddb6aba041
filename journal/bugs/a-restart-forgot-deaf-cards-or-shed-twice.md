# A restart forgot deaf cards on a full disk, or had a second job shed

**Found by** the models that made the two earlier fixes, as their remainders.

**The full disk.** The cards that ignore their limits were kept with the meters' counts, whose file is deleted when it cannot be written. They now go into the names of empty files meanwhile, as fatal Xids do. `TestAFullDiskForgetsNoCardThatIgnoresItsLimit` fails without that.

**The second job.** As soon as a marked job's node was silent, another job was marked in its place, and stopped at once if its time had come. The plan now waits out a restart, for as long as another job could still be ended by the deadline. If the agent really is dead, that costs the other job up to 8 s of its grace period. In the last seconds it still sheds at once, since nothing tells a restart from a death in time. `TestNoOtherJobIsShedWhileAMarkedJobsAgentRestarts` fails without the fix.

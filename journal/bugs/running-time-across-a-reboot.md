# Running time was wrong across a reboot, a loss or a late start

**Found by** independent testers (models).

| how it showed | the cause | the fix |
|---|---|---|
| A job that was lost, or had ended before a reboot, ran until its node was back. | A report said only how long ago the task ended, and no clock of the node's outlasts a boot. | The supervisor records how long the task has run, every second and in its result. If the end cannot be dated, the report gives that, and the state adds it to the time of the node's claim. |
| In a container that got a new boot id, a job "ran for 0s". | The end was put before the present boot, whose age was the host's. | That age is no longer used. |
| A job that was placed on a node which then went down ran for the whole wait. | The start was the placement. | A first claim that comes 3 s or more after the placement is stored, and shown as the start. |
| A simulated job that ended while its agent was down ran until the agent was back. | The plant did not date the end. | The live plant does. |

**Cost.** Each task overwrites one sector of its draft result every second, with no sync, so a power cut loses what the kernel had not written: half a minute with the usual settings. Every claim now stores its time. The report's new field is optional, and c5e4e74 leaves it out. The user's recent use still counts from the placement, since the accelerators were held from then.

**Rejected.** Ending a lost task when its node was last heard would be wrong by a whole partition, through which tasks run on. Moving `Started` itself would reorder the admitter's indexes, and the time limits count from it. Dating the ends in virtual time too changed the course of the fault searches, and `TestRatedSearch` then never saw a bucket half spent, which it otherwise sees only twice.

**Still open.** A node that never returns reports nothing, and an adopted job that ends while its agent is down has no supervisor. All that is known is that the end lies within the silence, and its last instant is shown. `TestRunningTimeEndsWhenANodeThatNeverReturnsDied` shows the former, and is expected to fail.

**No exact fix is possible.** Take a node that dies, and one that is cut off at the same moment and runs its task until it is removed. The controllers get the same messages from both, so they must give both the same running time, and the true times differ by the whole silence. The last instant is the right one for the user's recent use, since the job held its accelerators until then. An adopted job is the same case: nothing of splay's watches it while the agent is down.

**The bill** for the time without an agent has [an entry of its own](bills-across-an-agents-restart.md).

**Tests.** `TestRunningTimeLeavesOutTheTimeThatANodeWasDown` in `controller`, `TestALostTaskSaysHowLongItRan` and `TestATaskOfAnotherBootIsTimedByHowLongItRan` in `runner`, and `TestAnEndSaysHowLongAgoItWas` in `plant`.

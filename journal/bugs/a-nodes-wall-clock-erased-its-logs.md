# A node's wrong wall clock erased the logs of all its ended jobs

**How it showed.** An independent tester (a model) ran an agent with a wall clock that was eight days ahead, on real processes. A log that was a minute old was gone for good.

**The cause.** A log's age was the wall clock less the date of its result's file. Either can be wrong: the clock now, or the clock when the task ended.

**The fix.** Within a boot, the age is by the machine's own clock, which the result already recorded. If the file's date disagrees with the site's clock by an hour, the agent sets it right. After a reboot the age is the site's time less that date, and nothing expires until the node has been told that time.

A second tester (a model) found that a lost task's result had no such time, so a node that was a week behind erased its log at once. The agent now dates that result as it writes it: `TestALostTasksLogIsNotAgedByTheWallClock`.

Counting only the uptime would need no clock at all, but a machine that reboots every week would then never drop a log.

**The cost.** Each tidying reads one small file for each ended task.

**The test.** `TestANodesWrongWallClockErasesNoLog`.

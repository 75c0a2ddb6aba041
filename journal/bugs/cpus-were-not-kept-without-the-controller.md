# `--cpus` was not kept without the cpu controller

**Found by** a reviewer (a model).

**How it showed.** On a simulated node, or one with `run_without: [cpu]`, a task with a hundredth of a processor used a whole one.

**Cause.** Only the kernel's controller kept that limit.

**Fix.** The supervisor adds up the task's processor time, and freezes the task until it has made up for any excess.

**Cost.** Only a task with `--cpus` on such a node pays. It is paused for up to a second at a time, and its SIGTERM can be that much later. The time of a process that its parent never waits for is forgotten when it ends.

**A wrong guess.** A look every 10 ms was to keep the first second within 5 ticks. On a crowded machine the supervisor was late, and the task had 7 in one run of six. The test now waits for the mean to come under that rate.

**Test.** `TestATaskOverItsProcessorsIsSlowedWithoutCgroups`, which was seen to fail without the fix.

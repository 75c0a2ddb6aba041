# Root made directories on the node for a job, and an image chose its groups

**How it showed.** An independent tester (a model) gave a job `--dir /proc/PID/root/...`, and root made that path on the node. An image's `/etc/group` had a group named `4100`, and the job read another team's file as the group 4200. `--dir` failed in a home whose server squashes root, and a script with a missing interpreter gave 1 where the node gives 127.

**The cause.** runc was given the job's directory, mounts, groups and command. It makes and enters paths as root, runc 1.1.5 looks a group's number up as a name, and nobody learns that its last `exec` has failed.

**The fix.** runc only makes the mount namespace, and is told nothing that the job chose. The task's child enters it, attaches the mounts, and becomes the command by the code that runs on the bare node. [The design](../runc-only-makes-the-namespace.md) has the options. That also ended two other faults: `splay exec` lacked a CDI file's groups, and a task that was killed at its deadline was recorded as having exited with 137, since the supervisor looked at a child that had long gone.

**The cost.** An image whose `/etc` is a link is refused, and so is a CDI file with a `startContainer` hook. A mount's target must be one that the job can reach.

**The test.** `TestRootMakesNothingOnTheNodeForAPathThatAJobOrItsImageNames` aims seven ways of naming a path at four ways out. Also `TestNeitherAnImageNorAMountChoosesTheJobsGroups`, `TestAScriptStartsInAnImageAsOnTheNode` and `TestATaskInAnImageIsLostAtItsDeadline`.

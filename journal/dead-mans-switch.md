# The kernel kills a task whose keepers all die

## The problem

A node without systemd or cgroups has no reapers. If a task's supervisor, its warden and the agent were killed together there, its workers ran on. [The proof that nothing could be done](containment-by-cgroups.md#two-limits-with-their-proofs) set aside a pipe that signals, because one pipe reaches one process group and torchrun's workers each make their own. But a supervisor can hold many pipes.

## The options

Each was built. The job was real torchrun with two workers, each with two processes that load data, on stand-in cards. The machine was busy, so the times are high.

| design | of 7 processes, left after 1 s | cost to the job | the supervisor's part of a processor, among 19 and 2,019 processes |
|---|---|---|---|
| none | 6 | none | 0.02% and 0.03% |
| **a pipe for each group, found every 250 ms** | 0 | none | 0.2% and 1.8% |
| the same, and seccomp holds `setsid` and `setpgid` until their group has its pipe | 0 | see below | 0.2% and 2.5% |
| the supervisor is the first process of a PID namespace | 0 | see below | 0.04% and 0.03% |

**Seccomp** leaves no group without a pipe. But a call that waits can be interrupted, which those two never are otherwise. Under a timer of 100 Hz, 19 of 100,000 failed with `EINTR`. A job could also no longer install a listener of its own (`EBUSY`). Each held call took 434 µs in place of under 1, and every other call about 30 ns longer. Without `CAP_SYS_ADMIN` it would need `no_new_privs`, which breaks `sudo` in jobs. So it would fail healthy jobs, to save a quarter of a second of a rare fault. It is in the commit "Try arming a task's groups by a seccomp notification".

**The namespace** needs that capability too, or user namespaces, and an ordinary container has neither. A job's process ids are then not the node's. Of four scripts that note a job's process id and look for it from the node, two took a running job for dead. The last release runs both. It is in the commit "Try a PID namespace for each task".

The pipes alone are kept. They need no privilege, and a task that has a reaper does without them.

## What had to be right

- The kernel closes a dead process's descriptors in no promised order, and an end that is closing sends nothing. So both ends are armed.
- Closing a pipe kills its group. So one is closed only when the kernel says that the group is empty, and never because a look has missed it.
- A job can make any number of groups, and the supervisor needs descriptors for its log and its result. So the pipes may take only half of its limit.

## What is left

A group that is younger than the last look, or past [the bound on switches](limits-of-compatibility.md#two-rows-were-narrowed), runs on until an agent starts. `TestANewProcessGroupDoesNotOutliveItsSupervisorWardenAndAgent` shows it. `PTRACE_O_EXITKILL` was not built, since a process has only one tracer and jobs would lose their debuggers.

A reaper that the agent detaches by itself, in place of systemd, was also considered and not built. It would be a fourth process that the same trigger can kill.

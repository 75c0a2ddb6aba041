# Tasks are contained by cgroups, and a node says what it lacks

## The problem

One promise was made with and without cgroups, so the weaker path set the design, and five bugs stayed open. Three had cures that [earlier](bugs/no-process-ids.md) [entries](bugs/jobs-starved-the-guard.md) set aside because the build machine could not test them: its `cpu` and `pids` controllers are bound to version 1, and it has no systemd.

They were now tested in a virtual machine: qemu under software emulation, 4 processors, Debian 12 from debootstrap, Linux 6.1 and systemd 252. It boots in 20 s, and runs the package's static test binary from a shared folder. CI does not do that. There the tests of the two controllers skip, and a script stands in for `systemd-run`.

## The design

The invariant: on a node whose containment is `full`, nothing that one task does takes process ids or processors from the daemons or from another task's share, every process gets the stop, and none outlives the task's keepers. The stored fact is `NodeSpec.Containment`, which the agent finds by trying each part. The path without cgroups is kept as it was, and the manual says what it does not hold.

| change | without | with |
|---|---|---|
| Freeze the group, list it, signal it, thaw it. A job that makes groups without pause is stopped. | a process missed its SIGTERM in 15 runs of 15 | 0 of 40 |
| `pids.max` for all tasks, and a share for each. Three tasks leak, and a fourth forks 15 times. | the test did not end in 30 s | the fourth is done |
| The `cpu` controller. 40 busy sessions share a processor with a thread of the agent's. | the thread gets 0.024 | 0.44 to 0.46 |
| A reaper. Under the shipped unit, the agent is stopped, and the supervisor, the warden and the reaper are killed at once. | 2 workers ran on | none after 1 s |

## Options that lost

| option | why not |
|---|---|
| `pids.max` on each user's group | Any fixed part lets enough users fill the whole, and then nobody's task can fork. Shares by accelerator cannot add up to more than the whole. The price is a hard limit where there was a soft one: 393,216 for each of eight accelerators at systemd's `pid_max`, but 3,072 at 32,768. |
| Vacating a container's or a terminal's group to get the controllers | It moves processes that are not splay's, without being asked. Only `--cpus` and `--mem` still do. |
| Relying on the agent's restart in place of a reaper | An agent that was stopped on purpose, or whose driver hangs, clears nothing. |
| A reaper that kills in `ExecStopPost` | A shutdown stops it, and the task would fail with 137 where it should be lost. |

## Wrong guesses, all of which only real systemd showed

- Enabling `cpu` in the root group was not enough. systemd took it back, since no group below used it. It is now enabled within `splay/` too.
- `systemd-run` of 252 refuses `StandardInputText`, so no reaper started, and the node still said `full`. The agent now runs a trial reaper as it starts.
- systemd wrote the semicolon of the reaper's script to its transient file as `\;`, and read that back wrongly at `daemon-reload`. The reaper then killed nothing. The package's test passed meanwhile, since it reloads nothing.

**Not tested.** On a kernel with `CONFIG_RT_GROUP_SCHED`, the `cpu` controller would cost the guard its real time. The agent asks for it from a thread in real time, which should make such a kernel refuse. Debian's kernel lacks that option. No real accelerator's process was frozen.

## Two limits, with their proofs

[Under challenge](limits-under-challenge.md), the first proof stood and the second fell. [A pipe for each process group](dead-mans-switch.md) then ended most of the second.

**A frozen machine's task runs beside the next attempt** (`TestAFrozenTaskWritesNothingAfterItsDeadline`). Take one run in which a machine has died, and another in which it is frozen for longer than any wait. The controllers get the same messages in both, and `--requeue-after` obliges them to start the next attempt in the first, so they do in the second. When the machine resumes, a write that the task had already issued may be in the queue of its network card or of a switch, where no software of the node's can recall it. A cgroup does not help, since something would have to freeze it before the machine froze, with no notice. Only the storage can refuse that write, by `SPLAY_ATTEMPT`, or a fence can cut the power. A job without `--requeue-after` waits for one of those.

**Without a service manager, workers outlive their supervisor, warden and agent** (`TestNoProcessOutlivesItsSupervisorWardenAndAgent`). The trigger kills every process of splay's on the node, so it would kill any further keeper too. What then kills the workers must be the kernel, or a process that the trigger spares, and the only one that cannot be killed is process 1. That is the reaper's case. Linux kills one process for the death of another in these ways:

| way | why it is no cure |
|---|---|
| the parent's death signal | `fork` clears it, so it reaches the command and not its workers. It is used. |
| SIGHUP from a terminal, or a signal from a pipe with `F_SETSIG` | It reaches one session or group, and `setsid` leaves those, as torchrun's workers do. |
| `PTRACE_O_EXITKILL` | A process has one tracer, so no debugger or profiler could attach to a job. |
| the death of a PID namespace's first process | It needs root or user namespaces, so it does nothing for an agent in an unprivileged container. Where it can be had, a job's process ids would no longer be the host's, which its scripts and the driver's lists rely on. |

So this limit is absolute only for an agent with no privileges, given that jobs may be debugged. For a root agent without systemd it rests on the choice that jobs see the host's process ids.

## The rules in detail, as of 0.6.0

Without systemd, the kernel kills the task's process groups when its supervisor dies. The supervisor looks for those four times a second, and keeps track of one for every four files that it may open. If the warden and the agent are dead too, a group that it has missed runs on until an agent starts.

Without the `cpu` controller, the supervisor makes a task nicer where eight or more of its threads want one processor, so that they weigh about as much as one. The kernel allows that for up to 68 on each processor.

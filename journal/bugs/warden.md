# Workers outlived a killed supervisor

Found by an independent tester (a model), in two forms. With the agent and the supervisor both killed, as by `killall -9 splay`, a job with `--requeue-after` began its next attempt beside the workers of the last.
And on a node with no cgroups, a worker that reset its limits and its environment outlived a killed supervisor even with the agent up.

The supervisor alone kept the deadline and adopted the orphans, and the kernel's death signal reaches only its own child.

| option | verdict |
|---|---|
| a PID namespace | The kernel would do the killing, but jobs would see other process ids than the host and the driver do, and it needs privileges. |
| tracing every process with `PTRACE_O_EXITKILL` | No debugger or profiler could then attach to a job. |
| **a warden, which is the supervisor's parent and adopts its orphans** | Chosen. |

The warden holds the task's line open until no process is left, so the agent reports nothing before then. Its name has no "splay" in it. It costs one more idle process for each task.
Killing the warden, the supervisor and the agent together still leaves the workers until an agent starts, and with no cgroups a worker that hides can then stay.

`TestNoProcessOutlivesAKilledSupervisorThoughThereIsNoAgent` shows the fix, and `TestNoProcessOutlivesItsSupervisorWardenAndAgent`, which is marked as expected to fail, shows what is left.

**Since then.** [Containment by cgroups](../containment-by-cgroups.md) ended what is open here, on nodes that have them.

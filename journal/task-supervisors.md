# Who owns a job's processes?

## The problem

A job must outlive its agent, yet its output must be kept and bounded, its exit code recorded, and all its processes ended on request.
torchrun puts each worker in a session of its own, so a process group is not enough.

## Options

Only the last was built; the others were ruled out on paper.

| owner | why not |
|---|---|
| the agent, with output sent straight to a file | the exit code is lost if the job ends while the agent is away, and nothing bounds the file |
| a cgroup or a transient systemd unit | the surest kill, but it needs delegated cgroups or systemd, so `splay up` in a container would need a second path |
| a PID namespace | needs root, and changes the process ids that NVML and debuggers show |
| **a supervisor for each task, which adopts orphans** | costs one process a task |

Adoption gave the hook its authentication for nothing: every process of a task descends from its supervisor and cannot leave, so the
peer's process id names the job. A token in the environment would have been readable by any other job of the same account.

The agent reaches a supervisor through a FIFO rather than its process id, which may be reused after a reboot. Opening the FIFO fails
once its only reader is gone, so one call both tests for life and delivers the stop.

A supervisor that is killed leaves orphans to init. The agent then finds them by a random mark in their environment. That misses a
process which cleared its environment; a cgroup would not. [The later fix](task-containment.md) added one.

## What the tests found

- A descriptor that the agent had itself inherited reached the job. The supervisor now marks every descriptor close-on-exec.
- With root's own directories on `PATH`, a missing program failed with "permission denied" and 126. They are now left out.
- A restarted agent knew no assignment version, so a controller that lagged could have handed it an old one and ended its tasks. Each
  task now carries the version that first listed it, stored in its directory before it starts, and the next agent ignores older ones.
  Saving the latest version beside the node's credential instead would have left a gap between starting a task and that write.
- Run on a stand-in NVML library whose readings had no noise, an agent took 85% of a core. It judged the sensor frozen and kept the
  reading from the estimator, which went on wanting one at once. The simulator had not shown it.

## A disk that goes back

The task's directory was the only record that an attempt had begun. A node that came back with an older disk began attempt 1 a second time. Only the last option was built.

| | why not |
|---|---|
| a new agent reports as lost every task that was assigned before it started and has no directory | It needs nothing new in the log. But it stops the gangs placed in the 2 s before a node is known to be silent, at every restart of an agent. |
| the leader remembers which tasks it has heard running | A new leader knows nothing, and a power cut takes the leader too. |
| **the node claims each task through the log, with a random number, before it starts it** | kept |

The claim is one more entry for each task. On three controllers and four nodes on one machine, 400 one-card jobs took 4.1 to 4.6 s without it and 4.0 to 4.3 s with it, in three alternate runs each. A very large gang was not measured.
An agent that stops between its claim and the start loses that attempt.

Reporting the task lost was not enough. If only the directory goes, as when a backup of it is put back under a running job, the processes run on beside the next attempt.
So a task's mark is no longer random: it is a hash of the node's key, the job and the attempt, and an agent can find the task's cgroup with no record of it.

## The time limit with no agent

Only the leader kept the limit, and its order needs an agent to reach the task. The supervisor now keeps it too. It counts from the command's own start, and not to a time that the controllers give,
because a new leader's clock may be wrong by hours until it has noticed the step. It acts a second late, so that ordinarily the leader stops the whole gang first; otherwise a peer's failure could be reported first and use a retry.

# Jobs starved the guard

**Found by** a reviewer (a model), who read the source. Tests on crowded processors then logged that the guard was late.

**How it showed.** On two processors and stand-in cards, a job spun in 300 processes, each with a session of its own. In 14 s the guard was logged as late 20 times, and another user's cards were at their floor in 206 of 280 looks. The backstop was starved too, and the cap rests on one of them running. The same processes in one session did no harm there, since the kernel's autogroups share processors by session.

**Cause.** Every thread of the agent, the guard and the backstop had the ordinary policy and a niceness of 0, even as root. Only the systemd unit gave them -10. That counts only within one session or cgroup, and a job is in neither of theirs. Where it does count, it is worth nine busy threads.

**Fix.** On real cards the three put all their threads in `SCHED_RR`, each above the one that it covers for. The same job then made the guard late 0 times, and floored the cards in 0 looks.

- Raising one locked thread was rejected, since Go's timers, poller and collector run on the others.
- `SCHED_RESET_ON_FORK` on the whole process was rejected, since it resets new threads too. It is set only on a thread that starts a warden or `squeue`, so no task is in real time even for a moment.
- A cgroup's weight was rejected, since it needs the cpu controller and does nothing about Slurm's jobs.
- A process that has used over half of a processor in a second leaves real time until it uses less. At first the threads left one by one, with allocations between. On one processor those still in real time then spun in wait for the first, and the change took over 3 s. It is now one loop of raw calls, and a process that spun from its start was out after 1.0 to 1.7 s.

**Cost.** On stand-in cards in a virtual machine, an agent takes about 13% of a processor, where it took about 5%. Most of that is Go's monitor thread, which sleeps for 20 µs at a time and has no timer slack in real time. Polling the cards from a timerfd gained nothing. So many stand-in nodes on few processors now starve a controller beside them: with 24 nodes and six busy loops on three processors, it gave no leases.

Under systemd, a warden and a supervisor no longer inherit the niceness of -10.

**Not covered.** A node that refuses real time logs so, and has only the niceness. An agent that is kept very busy leaves real time and can then be starved, which costs the node its lease but leaves the guard as it is. Simulated nodes are not raised. Nothing was run under systemd.

**Tests.** `TestTheGuardOfStandInCardsRunsInRealTimeAndJobsDoNot` and `TestAProcessIsInRealTimeOnlyWhileItMostlySleeps`.

## The agent was taken out of real time again

An independent tester (a model) confirmed the gain for the cap. Beside 150 busy sessions on one processor, with the agent frozen, the floor had come after up to 614 ms and now came within 300 ms. But the agent's part brought in two faults, each of which floored the node for about 0.8 s in plain use:

- A warden was made ordinary before its `exec`, while its parent waited for it and another of the agent's threads spun in real time.
- Serving a large log took the agent over its allowance. As it returned to real time, its first raised thread spun in wait for the one that was raising the rest.

A log reader could also take the agent out of real time at will, and it used 13% of a processor where it had used 5%. The cap does not rest on the agent, so only the guard and the backstop are now raised, and a thread that raises the others rises first.

**Still open.** Busy jobs can starve the agent, as before. It would have to start tasks and serve logs from another process to run in real time safely. `TestTheAgentOfStandInCardsIsAheadOfBusyJobs` is expected to fail, and the test of the fix is now `TestTheGuardOfStandInCardsRunsInRealTimeAndJobsDoNot`.

**Since then.** [Containment by cgroups](../containment-by-cgroups.md) ended what is open here, on nodes that have them.

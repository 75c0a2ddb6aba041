# The giant's restart has a floor of a span and a half

## The problem

The aim was a restart within 12 s of a node's death. Release 0.6.0 took 10.7 s in simulation. After [the fixes for frozen machines and new leaders](what-a-new-leader-knows.md) it took 15.5 s, and 38 s if the leader died too. And no large live run had witnesses, so the live figures were of a path that no real giant takes.

**The aim of 12 s is missed, and cannot be met while the promise stands.** All else in a restart now takes about half a second.

## Why 12 s cannot be had

The promise is that two attempts never overlap unless a machine is frozen for the whole span, which is 10 s. Say that a task may run for a time *r* after its last renewal. Take two runs. In one, the node dies just after a renewal. In the other it is cut off at that instant, runs for just under *r*, and is then frozen for just under the span. The leader and the witnesses get the same messages in both. In the second the task [runs again as the machine resumes](containment-by-cgroups.md#two-limits-with-their-proofs), so in both the next attempt must wait for *r* and the span.

Today *r* is the term, 5 s, which is also what lets a job outlast a blip or an agent's restart of 3.75 s. With a hundredth for the clocks, the wait ends 15.15 s after the last renewal. That was up to 1.25 s before the death, and a start takes 0.4 s. **So the limit is 14.3 to 15.6 s**, and not the 10.4 s that counted only the span. For 12 s, *r* would have to be under 1.5 s.

The figures in this table are arithmetic. None of its rows was built.

| option | restart | why not |
|---|---|---|
| A term of 1.5 s | 12 s | One agent among 32,768 that is held up for 1.1 s would end the giant, and so would every restart of an agent. |
| Keep the term, but pause a task whose renewal is 1.2 s old | 11.7 s | It keeps the promise and ends no job, and is the only row that does both. But tasks would ask five times as often. Any rank that is late by a second would stall the whole gang and its 260 MW, as would each agent of a rolling upgrade. A signal stops no work that is queued on an accelerator. It gains 3.5 s in 18 minutes, or 0.3% of the giant's time. |
| Ask every 0.5 s, under a term of 4.25 s that outlasts the same blips | 0.4 s sooner in the mean | It takes two and a half times the datagrams. |
| End a task early if its agent runs and nobody answers it | no sooner | The leader must still allow for an agent that died first. |
| Place the next attempt during the wait, and hold it at the barrier | up to 0.5 s sooner | A job would hold two attempts at once, which the state, the bills and the corridor do not know of. The ranks already stop, and the spare is already cleared, during the wait. |
| Excuse a freeze of over half the span | 10.7 s | A weaker promise is no fix. |

## A new leader goes on with the same wait

A new leader has the witnesses say again for how long the node has not called. What it lacked was the time of the last read at a controller, so it counted from its election. A controller's return also makes the leader begin anew, so one fault could begin the wait twice.

| option | the wait ends after | why not, or why |
|---|---|---|
| Go by the stored time at which the task was given up. | 20 s | That compares two readings of the site clock, which may step. |
| Each controller notes when it applied the order that gave the task up. | 20 s | It needs no format, but loses the 5 s before that order. |
| The leader tells the witnesses, which tell the next leader. | 15 s | A witness would carry the word across a restore, to a cluster that has renewed the task since. |
| **The leader enters in the log for how long the task has gone unread.** | **15 s** | Chosen. Each controller counts that span back from when it applies the entry. It needs format 6, and changes no state. |

The simulated giant of 216 nodes, whose leader dies 15 s after its node, restarts after **18.2 s, where it took 38.0 s**. The last 3 s are the election, and the 2 s in which the new leader misses the node.

A leader that dies in the first 5 s, before the job is stopped, still costs those seconds and the election. Its successor cannot know which reads it confirmed. If no leader lasts for 5 s, no node is given up at all, which is a known issue.

## Live runs have witnesses

An agent that runs no commands now runs `vouchd`'s own holder for each task of a job with spares, and its own witness, which checks in and takes the leader's orders over TLS. The plant stands in for the supervisor, and ends a task at its deadline. Three things differ from a real site:

- Only one node in 32 of a large site is a witness, since each takes two sockets and a check-in.
- A played task passes no barrier. It begins at once, and has no deadline until its first read. Each process makes 25 of those a second.
- A new agent reads its task's panel again, where a real one has it on disk.

This is `tools/gigawatt -nodes 10368 -live -sealed -lift 90 -apart 25` on ten cores of a busy machine, with simulated accelerators. The figures are seconds from the death, for the giant's 2,717 ranks.

| build | the ranks have stopped | the first begins | the last begins | goodput; slowest job; swing; ballast |
|---|---|---|---|---|
| no witnesses | 8.1 | 16.5 | 17.0 | 0.745; 0.64; 9.9 MW; 12.2% |
| witnesses | 5.6 | 14.2 | 14.8 | 0.752; 0.65; 9.8 MW; 11.8% |
| witnesses, a later commit | 6.0 | 14.9 | 15.4 | 0.759; 0.68; 10.1 MW; 12.0% |
| witnesses, a later commit still | 5.5 | 15.2 | 15.7 | 0.747; 0.63; 9.7 MW; 12.1% |

With no witnesses the wait counts from when the node was missed, since a played task may have made no read. Release 0.6.0 was not run beside these. The simulated `giant-fails` is unchanged, at 15.5 s.

With witnesses the giant also ran through an allocator's death, and through 10 s with no majority of the controllers.

### What witnesses cost

These are from a profile of 1,024 live ranks, and from a build that read twenty times as often. The last column multiplies by 32, and was not run.

| who | measured | a gang of 32,768 |
|---|---|---|
| a rank's agent | 0.12 ms a second, and 1.4 ms for each read | 4 cores in all, or 0.01% of one on each node |
| a witness | 12 µs for each question | 1 core in all, or 0.7% of one on the busiest |
| the controllers | 0.7 ms for each read, with its TLS handshake | 0.2 cores in all, for 270 reads a second |
| the allocators | nothing | nothing |

The whole runs above are too noisy to confirm that. The agents took 4.7, 5.1 and 4.0 cores with witnesses and 4.0 without, but the builds differ in other ways, and other work shared the machine. On two cores, 1,728 agents took an eighth more with witnesses. That site was near its limit: it lost its leases for 7 s in two runs of three with witnesses, and in neither of two without.

## Wrong guesses

- **That one leader's word was enough.** With leaders that were killed in turn, each successor had itself restarted, and had dated the entry by its replay. The wait never ended. Each leader now says it again.
- **That check-ins were too few to matter.** A feeder's 270 witnesses checked in together on two cores, and nodes lost their leases for 12 s. They are now fewer, and paced with the first reads.

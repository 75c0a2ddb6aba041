# Bounding each turn of the state by effort

## The problem

One goroutine applies the log, takes requests and plans. A user may queue 800,000 jobs, and one command can concern them all. Testers stopped the leader for 4 s with a quota, and slowed every command to 18 ms with dependencies. The target is a longest turn of 0.1 s whatever one caller does, and no delay for other users' jobs.

A job takes 4 to 10 µs to move, so 800,000 take seconds however they are arranged. The work has to be cut up, and the pieces shared between users.

## The rules

1. **Work is counted, and never timed.** The applier must stop at the same job on every controller, and a simulation must replay.
2. **A change notes whom it concerns.** Rounds then give those users turns of about 0.3 ms, for about 20 ms. A user with a few jobs is done before the round chooses any job, so a small site behaves as it did.
3. **Only its own cause pays for a backlog.** An unrelated command does none of it.
4. **A turn ends between two commands** once they have had 20 ms, and one caller has only one large command in the log.

## The choices

| question | chosen | not taken, and why |
|---|---|---|
| How is a wide job told of its dependencies? | Of all that are ripe, in one copy of its list. | Watching one dependency at a time would make the index small, but a job must end as soon as any of them is broken. |
| Whose dependencies go first? | Each user's in turn, from a stored name. | Turns by dependency give a user with 1,000 of them 1,000 turns. With no stored name, the first users' wide jobs could use up every command. |
| What may a user's jobs do while they are in the wrong lanes? | Nothing, until all are moved. | Moving each as it comes to the front leaves backfill, reclaim and the size index to judge the rest by the wrong team's limits. |
| In what order do parked jobs return? | 64 of each kind, by priority, and then the kinds in turn. | Kind by kind, a sweep of small jobs would take the room of an older or more urgent large one. |
| Where does a cancellation go on from? | An id in its stored pause. | A controller's memory is lost when the client changes controller, and needs eviction. |
| How are misfits found? | By a walk of the queue, 8,000 jobs a call. | The table of distinct requests was sorted whole each minute, and one misfit then had the whole queue walked in one turn. The table is gone. |

These alternatives were weighed, and not built.

## What it gains

These are of three real controllers on ten cores, with the testers' own scripts. The two builds ran alternately, twice each.

| seconds | before | after |
|---|---|---|
| Beside wide dependencies: the slowest submission; a cut | 0.39 to 0.54; 2.1 to 2.9 | 0.03; 0.8 to 0.9 |
| There, another user's dependent job has ended. | 14 to 17 | 0.6 to 0.7 |
| Beside a quota's change over 500,000 jobs: a submission; a cut | 2.5 to 2.9; 2.9 to 3.4 | 0.04 to 0.05; 0.9 |
| 50,000 jobs are cancelled; 400,000 are. | 0.8 to 1.0; 39 to 42 | 0.6; 4.9 to 5.4 |

[The results](../docs/results/scale.md#one-callers-longest-turn) have the longest turn for each event. Two turns there passed 0.1 s in one run of three, and took under 0.06 s on ten cores. We suspect the garbage collector, and did not trace them.

## Wrong guesses

- We took a bound on each command to be enough. The first benchmark then showed 746 ms for 32 arrays that came together, and 618 ms as the followers applied them. That brought rule 4.
- We counted a job as a fixed effort. The second benchmark showed 3,392 ms for one array, since each job ranked 1,000 lanes. Ranking once for each command brought that to 26 ms.
- We first tested a cancellation's page by the memory that it took. That varied from 3.9 to 24 MB with what the followers did meanwhile. The test now counts the jobs that are looked at.

## What stays over the target

**A change of most racks' slices.** On 125,004 wired nodes, raising ceilings in every rack took 355 ms, and the steps that follow a giant's start up to 466 ms. In the profile of `setRaises`, a third is its walk of the nodes. Of the division, 55% is the search for each limit's share and 30% the sums of the racks. Telling the lease loop of every node comes on top. A better search and merged lists would save about a third, by that profile, so we left the power path alone. To reach 0.1 s, the division must be spread over several commands. The stored slices would then be half old and half new, and each such state needs a proof that the limits hold.

**One gang of 32,768 nodes.** Placing it, storing it and cancelling it each touch every node, and take 0.1 to 0.2 s. While it waits to restart, each round takes its nodes out of the pool again. A hold that lasts between rounds would end that, but every forecast and trial start would have to know of it.

**Changes that concern all users or all jobs, and that no user can make.** A new default quota reads each user, at 2 to 3 µs. A step of the site's clock rewrites every unfinished job in one command, and a controller that is sent a snapshot loads it in one turn. We did not time those two.

## A controller that returns

In a run of the full site, the leader was elected again just as its predecessor came back. That is by design. A restarted controller takes a term above all that it hears of, since its disk may have lost a vote. The leader stands again at once, and that run's logs show it back within the same second.

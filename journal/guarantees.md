# Teams have guarantees, and borrowed work is slowed first

**The problem.** Projects only labelled bills. In a study of a customer's week, one user held all 64 accelerators with preemptible jobs, and another team could reclaim none at the same priority. A quota on a user limits that user, but keeps nothing for anybody.

**The decision.** A project has a guarantee, a borrowing limit and a weight, which are Kueue's nominal quota, borrowing limit and fair-sharing weight, with the site as the one cohort. Package `guarantee` has the arithmetic and the invariant. The admitter proposes, and the applier checks each start and preemption by the same functions.

## What was chosen, and what against

Only the options with figures were built.

| question | chosen | against |
|---|---|---|
| May a job that cannot be preempted borrow? | No. Such jobs with no guarantee must fit what the guarantees leave. | Kueue may preempt any workload. splay stops only jobs that consent, so one such borrower would void a guarantee for as long as it ran. |
| Is the rest of the site a team with a guarantee of its own? | No, it is guaranteed nothing. | A job with no project would outrank every team's borrowers. |
| Do weights preempt, as in Kueue's fair sharing? | No. They order starts, and say who gives back first. | It would stop work that nobody was promised, and needs its own proof against loops. The cost is that endless borrowers keep their share. |
| Where do jobs within a guarantee go? | Into the one queue, in a tier above all priorities. | A pass before the queue would need its own room-keeping, backfill and reasons. |
| How is a team's limit applied to 100,000 queued jobs? | Each user has a lane in each of a team's two subqueues, and a subqueue puts forward one job, or none. | Parking jobs at the limit would release them by age, and end the fairness between a team's users. |
| How do watts follow? | The leader marks the borrowers twice a second, and their tasks get a power priority of about -500. | A tier in the leveller would be a new special case there. A priority already lowers a limit by up to a fifth of the peak. |
| Do adopted jobs count? | No, and neither do their nodes. | Slurm and Kueue have their own quotas, and splay cannot reclaim their nodes. |

## The loops that the proof missed

The package's comment proves that preemptions between projects cannot loop. My wrong guess was that this was enough. The proof assumes that a job starts once its victims have gone. `TestGuaranteeSearch` ends each seed by letting no job come or end, and it found three loops in which that is false.

| what happened | the mend |
|---|---|
| A job within its guarantee stood behind a larger one of its team that was not. A borrower was at the front and started. The small job preempted it from behind, and the borrower was at the front again, every 10 s. | A subqueue puts forward a job that fits the guarantee before one that would borrow. |
| An urgent job preempted its own team's. That left the team under its guarantee, so the victims outranked it and took their room back. | While such a job waits, its team's lower priorities do not count as guaranteed. |
| Beside a silent node, a loose cap was short. No watts were kept for the front job, since the cap did not bind. Borrowers took them, and it reclaimed them each second. | Watts are always kept for a job within its guarantee. I first blamed the lending of a stalled job's room, and closing that changed nothing. |

The third may also befall an urgent job on a site with no guarantees. I left that as it was, and have not tried it.

The search found two more faults. A reclaimer waited a second grace period each time that a newer job of a higher priority took its room, so reclaimers now go in the order of their victims' ends. And a preemptible job that waited to restart chose another job's spare as its stand-in, the owner chose another, and the two swapped in every round without end. That needs no guarantee, and its mend is the one change for a site with none.

The first run failed 4 seeds of 60. With the mends, 700 pass, with 3,668 reclaims.

## Measured

**Real processes, with simulated accelerators.** On 4 nodes of 8, one team filled the site. Another had its guarantee 3.3 s after it submitted, with victims that used all of a 3 s grace period. The cap was then cut from 64 to 48 kW. After 30 s the six jobs within their guarantees had limits of 77 to 83% of peak, and the two borrowers 59 to 61%. Their nodes estimated speeds of 0.95 to 0.97, and 0.84 to 0.86. The borrowers had the higher priority. The test is `TestATeamReclaimsItsGuaranteeAndBorrowersAreSlowedFirst`.

**The Microsoft trace, simulated.** [The results](../docs/results/scale.md#teams) have the table. The site stays over 96% full, which meets the target of 95%. The target that no team waits beside a borrower for over 15 s is met only where jobs may be split, and in one week of three otherwise. I read the late waits of week 1, with and without jobs that cannot be preempted. They had two causes:

- A job needed 4 or 8 accelerators on one node. Some 30 were borrowed, and the search found no node that borrowers alone could clear. Moving a job that is within its guarantee would break the invariant. Packing each team's small jobs onto nodes of their own should help, and is not built.
- A team's job of 64 that could not be preempted waited for the team's own jobs to end, and held back its later ones. That is on purpose, as under a user's quota.

**Speed.** `BenchmarkTurnoverOfProjects` times one job's submission, start and end in the applier and the admitter, with 50,000 nodes, 1,000 projects and 100,000 queued jobs. The three versions ran side by side, three times, on a busy machine.

| version | microseconds a job |
|---|---|
| before | 198, 222, 226 |
| with no guarantee set | 203, 242, 251 |
| with 1,000 guarantees | 249, 253, 265 |

By the medians, 1,000 guarantees leave 88% of the old rate, against a target of four fifths. The worst of the three pairs had 78%. The first version took 260 and 342 where the old took 172, and 52% of its whole run went on listing victims: each of up to 64 reclaims in a round sorted every preemptible job. Making the list once in a round brought the rate to 77%. The rest is within the noise, or came from no longer searching for victims while no job is urgent.

**A site with no guarantee.** Of the 1,484 digests from before the feature, all but one were the same after it. That one is of a test that ranges over a map.

## Changing a job

`splay update` cannot change a running job's time limit. Each node keeps that limit itself, so that it holds through an outage of the controllers, and the rules for an attempt's outcome compare each task's run with it. A change would have to reach every rank before the old limit passed.

## The rules in detail, as of 0.6.0

A job within its guarantee reclaims: it preempts borrowers whatever their priority, from the project that borrows most for its weight. Each has its notice and grace period, and no more are stopped than the job needs. If those jobs are in the wrong places, other preemptible jobs of their projects go instead.

Spares must fit what all of the project's jobs leave of its guarantee. A borrower that fails keeps no room for its restart while another project waits within its guarantee.

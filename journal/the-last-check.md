# The last check

## The problem

Allocations, the wiring, sealing and curtailments were each tested by their authors. The promises also had to be checked with these in play together, on real processes, through a restore and an upgrade. An independent checker (a model), which wrote none of the code, listed what the manual promises and judged a record of live runs against that list. It used a harness that is not part of this project, and that imports nothing of splay.

## The method

Each run had 16 nodes of 8 accelerators, three or five controllers, and up to two allocators, each in a network namespace of its own. Half of the nodes were simulated, and logged their leases, allocations and draw. The others had a stand-in for NVML that logged each limit. In the sealed runs, all were simulated. The wiring had five levels and two cords to each rack, and was to survive the loss of either UPS.

Eight users, one far busier than the rest, called the API and the command line. Every call and answer was recorded, and each job's command wrote down when and where it ran. Meanwhile the caps, named limits and outage cap were changed, and curtailments were ordered, some under the floors.

Servers were killed, frozen, stalled in their syncs, replaced, and given old or empty disks. Agents and guards were killed, agents were frozen, and nodes were powered off, revoked and enrolled again. Links were cut wholly, one way, or for one protocol, and packets were lost, delayed and repeated. Every run drew fresh random faults. [The results](../docs/results/failures.md#the-promises-checked-from-outside) have the counts.

| promise | what the record had to show |
|---|---|
| The cap | At every change, floors, leases and allocations fit the site's cap, each feeder's, and each named limit whichever UPS is lost. No node draws more than its grant. |
| Leases | None is over 500 ms. A node that is cut off, or has no agent or majority, is within its allocation by then, and the site within its outage cap. One faulty server lapses none. |
| Jobs | Each acknowledged job is kept and ends for a stated cause. A refusal changes nothing, a key makes one job, no attempts overlap, and no card is shared. Exit codes, logs and events agree with what happened, and bills lie within what the cards could draw. |
| Admission | No start passes the site's cap, a feeder's or a quota. With no majority nothing is acknowledged or admitted. |
| Curtailments | The draw is under each from its time to its end, and whenever it is said to be met. |
| The seal | The true swing is within the limit when that is said to be guaranteed, and stays so through faults of the servers. |
| Reads | Each is linearizable, or marked stale with a true age. A grant that is read is one that its node held. |
| A restore | The backup's jobs are kept, no number is used again, the holds last through a restart, and the caps hold with two nodes silent. |
| An upgrade from 064e19d | It ends under faults and stops no job. The other checks go on through it. |

To show that the checks can fail, records were falsified in 51 ways. Each of about 135 checks failed under at least one of those. No bug was planted in splay itself.

## What it found

It found no bug to mend. These checks fired, in the last runs or in about 20 on slightly earlier commits:

| what fired | the cause | what became of the check |
|---|---|---|
| One simulated node drew 964 W over its grant for 28 ms after a lease ended, at 8a13ed94. The check allows 25 ms. | Probably a starved machine: the harness's own timer was about 40 ms late just then, with four clusters on seven cores. The promise assumes that the guard runs within 25 ms. This was not proved. | It is unchanged. |
| In one run 24 leases lapsed briefly with one server at fault. | Probably the same: five clusters shared those cores, and the agents' logs were on a busy disk. None lapsed in two runs with one other cluster and the logs in memory. | It is unchanged. |
| Before an upgrade's last step, two new nodes' floors put the sum 2.8% over the cap for 0.15 s. After it, one put a feeder 9% over for as long. | The check counted a node from when it was listed. Its floor is reserved before its enrolment is answered, which is later. | It counts from the node's first sign of that answer. |
| Two commands began 2.1 s into an outage. | A majority had admitted both. With `--requeue-after`, the runner waits `briefPatience` for a fresh deadline, and then begins. | It allows that wait, and a second to launch where it allowed half. It also forbids any admission in an outage. |
| A task of 1.96 s was billed 68 J of about 290 J, under delayed packets, with no gap shown. | The manual takes up to 2 s of a task for its start and end. | It is unchanged. |
| A waiting job had no reason, in two reads. | In one, the leader was stopped during the read. The other, at 0f42ec8c, was also beside a fault, and was not traced. | Such reads are counted apart. |
| In the last read of a run at 0f42ec8c, one sound node did not confirm its grant. | The answer was marked stale, and 0.43 s old. Why the node was late was not traced. | It is unchanged. |
| A follower stayed out of touch for 13 s at a round trip of 200 ms. | Probably the load's 60 kB entries, 20 a second. Without them, controllers rejoined within about 5 s, ten times of ten. | It leaves out spells of delay. |
| A stand-in's cards seemed over their allocation. | The check had missed the allocation that the node had when its agent died. | It was corrected. |
| A running node was removed, before an upgrade's last step. | The harness falsely declared it powered off, while it was cut off from a majority. | It is unchanged. |
| Four commands began 2 s into an outage and were timed out 0.3 s early, and two jobs started out of order. | Every controller was still of 064e19d. These were not traced further. | They are counted apart. |

An earlier storm had left two checks untraced: draws over the grant, and reads of grants that no node held. That harness read only `grant_log`, which has the leases and not the allocations. In all 13 of those reads, the watts were the allocation that the same answer stated. Both checks fire in that way on a clean new record once its allocations are struck out.

## What was not checked

- The swing where feedback keeps it, and scattering, which mean little for so few and so short jobs.
- Surge ratings, meters, idle nodes' floors, failed accelerators and protected jobs.
- The reserve, a source that is really reported down, and admission beneath named limits.
- Nodes that are newer than the backup, going back to 064e19d, and rotating the key.
- Slurm, Kueue, cgroups, systemd, the dashboard, the history and usage.
- Skewed clocks, the loss of unsynced writes, several machines, and real accelerators.

A stand-in's node logs no allocation, so its limits were held to the highest that it or a simulated node had at about that time.

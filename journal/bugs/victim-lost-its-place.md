# A preempted gang lost its place to a later job

**Found by** an independent tester (a model). A gang on two nodes was preempted for a job that needed one. One rank took 2 s to save its work, and the same user's later job then ran before the gang.

**Cause.** The urgent job started on the first node that came free. The next front was chosen at that moment, when the victim was still stopping and so not in the queue, and only a higher priority displaced a front.

**Fix.** When a victim is queued again and goes before the front job of its priority, whoever that belongs to, the front is chosen anew. The oldest job keeps a turn that it has by age. This starves nobody, since the same preemption had already displaced any such front.

**Rejected.** A retry after a failure does not displace the front. Nothing was ahead of the front then, so each failure of a small job would throw away all the room that a large one had gathered.

**Cost.** The later job loses the room that was kept for it during the victim's grace. The scenarios `rough` and `halvard` have no preemptible jobs, so a random mix of priorities, sizes and graces was run on the rig of `admit`. The figures cover this fix together with those of [the claims](claim-passed-a-higher-priority.md) and [the oldest job's count](oldest-counted-earlier-starts.md). Every job started.

| simulated, 12 seeds of 40 minutes on 64 accelerators | before | after |
|---|---|---|
| accelerators in use | 70.9% | 70.9% |
| preemptions | 926 | 962 |
| wait of urgent jobs, mean and longest | 2.3 s, 28 s | 2.4 s, 27 s |
| of ordinary jobs | 5.9 s, 121 s | 6.1 s, 127 s |
| of jobs of 48 accelerators | 41 s, 144 s | 42 s, 142 s |
| of preemptible jobs | 49 s, 1,285 s | 52 s, 1,156 s |

**Tests.** `TestAVictimThatEndsAfterTheUrgentJobStartsKeepsItsPlace` in `admit`. `TestAVictimDoesNotTakeTheTurnOfAUserWhoHasUsedLess` guards the other side.

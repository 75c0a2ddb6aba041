# A wide workload of unequal pods was called too large

**Found by** a developer (a model), as the cost of [an earlier fix](five-faults-of-mends-to-jobs.md).

**Cause.** A claim gave only its largest pod, so the planner could not divide it into parts that whole pods fill, and did not try.

**Fix.** The claim counts its pods by size. The planner gives each cell those that come nearest to its watts and fit its nodes. The check lets the largest pods through first, and now packs the smaller ones beside them before it chooses. Otherwise a pod of 4 could take a part of 6 that was meant for two of 3.

**Cost.** The API has one more field. Packing is a bounded search, and the planner does not go back on a cell, so it can miss a division that only just exists.

**Tests.** `TestAWideWorkloadOfUnequalPodsStarts`, whose claim now has the sizes, as the check's does. Also `TestUnequalPodsThatWereDividedCanBePlaced`, `TestTheLargestPodLeavesTheSmallerOnesTheirRoom`, and the end of `TestKubernetesWorkloadIsDividedAmongFeeders`.

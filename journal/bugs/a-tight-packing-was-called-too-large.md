# A workload that only just fitted was called too large

The search that deals unequal pods to feeders gave up after 4,096 steps. The test makes gangs by filling 2 to 41 feeders to the brim, so each one fits.

| search | gangs with no packing found |
|---|---|
| as it was, the roomiest feeder first | 59 of 300 |
| with 4,096 steps for each feeder, and a memory of dead ends | 1 of 300 |
| the tightest feeder first, and the old budget | 1 of 3,000 |
| that, with 16 times the budget | 0 of 3,000 |
| **the tightest first, a memory of dead ends, and the old budget** | 0 of 3,000 |

The order mattered most: a roomy feeder took the small pods that a tight one needed. A larger budget was rejected, since the leader spends it in every round on a gang that has no packing. Answering "held" when the steps run out was rejected too, since the pods would then have no places, and the workload would wait for ever. Packing is NP-hard, so some gang must still be refused.

# Loans between giants

Figures are simulated unless they say otherwise. Pairs are goodput and ballast, and B is the budget. No run here swung by more than 0.99 B, and the slowest job ran at 0.92 to 0.94 wherever the cap is three quarters of the peak. The current figures are in `docs/results/goodput.md`.

## The problem

[The corridor](corridor.md) kept every limit, but two giants gave 0.946, 9.7%, where the ideal is 0.964, 2.6%. The ideal has one giant draw the watts of another that rests. The ledger cannot count that, since a least draw above a node's allocation is gone half a second after its last renewal. On paper the relay alone can reach only about 8.8%, so tuning it was no answer.

## The options

| option | result |
|---|---|
| Move limits only, and count the feeder's whole charge as the top. | On paper 0.951 and no ballast saved. Not built. |
| Move the allocations themselves. | An outage would freeze a lender at 0.77 of its speed. Not built. |
| Lower the whole corridor by 0.2 MW, and move limits. | On paper 0.954, 7.6%, but only with perfect timing. Not built. |
| Lock giants of unlike cycles in a ratio of 3 to 4. | On paper their rests overlap for 5.4% of the time, against 5.6% by chance. Not built. |
| Timed promises and permits beside the ledger. | 0.954, 7.3% at the first try. Chosen. |

The earlier entry reasoned that a least draw above the allocation can never count. It missed that a lender keeps a limit of 1,000 W through the gap of an outage, and can burn that by its own clock before the borrower's lease ends. `internal/power/corridor/loan.go` has the invariant. The ledger and the leases did not change.

## Each change by itself

The first table is at full size, on seed 1.

| | two giants | three giants | `dominant` | `grid-code` |
|---|---|---|---|---|
| the relay | 0.9461, 9.71% | 0.9460, 8.65% | 0.9456, 10.73% | 0.9467, 13.89% |
| with loans | 0.9541, 7.33% | 0.9546, 7.85% | 0.9475, 10.02% | 0.9501, 13.18% |

The second is on a fifth of each site, as means of two seeds. Each row but the last two adds one change to the loans.

| | two giants | three giants | `dominant` | `grid-code` |
|---|---|---|---|---|
| loans | 0.9549, 6.91% | 0.9553, 7.64% | 0.9487, 9.81% | 0.9494, 13.49% |
| seal a sixth of B above the measured peak | 0.9550, 6.93% | 0.9558, 7.61% | 0.9489, 9.81% | 0.9494, 13.50% |
| time the relay by the forecast, 400 ms ahead | 0.9550, 6.86% | 0.9556, 7.43% | 0.9487, 9.81% | 0.9495, 13.47% |
| the same, 300 ms ahead (dropped) | 0.9547, 7.22% | 0.9555, 7.63% | 0.9487, 9.92% | 0.9494, 13.54% |
| the width goes to the rest that ends last | 0.9550, 6.85% | 0.9556, 7.38% | 0.9487, 9.81% | 0.9492, 13.47% |
| that, and a loan ends as the other giant rests (dropped) | 0.9555, 6.80% | | | |
| those kept, together | 0.9552, 6.74% | 0.9566, 7.11% | | 0.9493, 13.47% |

**Twins yield.** Giants of one cycle that are in step have nobody to lend to. The later one now lends into its compute phase until they are apart. Two twins went from 0.948, 10.9% to 0.955, 6.7%, and three from 0.948, 11.3% to 0.956, 6.5%.

**Asking every 40 ms through a rest** took `grid-code` from 12.99% to 12.90%. Asking only while a permit changes gave about 12.93%, and was kept.

**No loans on a poor network.** Under bursts of 40% loss, lenders got their watts back late: 0.933, against 0.946 with no loans. Loans now pause for 10 s after any report is overdue, which gives 0.946. At 5% loss they go on, and give 0.955.

## Sites that it was not tuned on

Two giants of 128 accelerators, on two seeds.

| | the relay | with loans |
|---|---|---|
| phases that vary by 8% | 0.947, 10.7% | 0.951, 8.5% |
| checkpoints | 0.956, 18.3% | 0.968, 12.1% |
| cycles four times as long | 0.946, 9.9% | 0.958, 5.2% |
| giants that share nodes | 0.947, 9.5% | 0.955, 6.8% |
| a cap of 0.53 of the peak | 0.794, 3.2% | 0.819, 2.4% |
| a cap of 0.97 of the peak | 0.994, 14.1% | 0.995, 13.6% |
| a delay of 30 to 50 ms each way | 0.946, 10.6% | 0.952, 9.6% |
| limits that take 120 ms to act | 0.946, 10.8% | 0.948, 10.7% |

## What it costs, and what is left

Writes rise from 1.3 to about 4 for each accelerator and second with two giants, and from 1.9 to 6 with three.

A lender's permit must fit in what is left of a borrower's lease, less two actuations and two renewals. So slow accelerators save almost no ballast. On quick ones about 300 ms of each rest goes on the three steps in and the three out, which is our estimate of most of the gap to the ideal.

A loan is at most the corridor's width, so `grid-code` gains least, and **misses its 13% by about a tenth of a point**. On two seeds in ten it burnt 13.7%, and the borrowers gained little speed. The last nodes to ask had found no room, and a gang is as slow as its slowest. The first guess was rounding, but holding back a twenty-fifth gave only 13.6%. In truth a least draw hid from some nodes that their job was held back, so the borrowers were undercounted. Counting whole gangs gave 13.0%.

The search with reckless proposers found one bug: a borrower's raised limit let a least draw count above the limit that the ledger knew.

## A wider corridor for slow bands

An amplitude counted as 0.65 of the corridor's width. Up to 0.5 Hz the worst draw gives only 0.64, so `grid-code`'s corridor is now 1.6% wider. On ten seeds it burns a mean of 12.93% where it burnt 13.05%, with a goodput of 0.950, a swing of 0.27 of its budget and a slowest job of 0.93. Two seeds still burn 13.02 and 13.04%. Raising `calmWidth` from 0.97 to 0.98 was not tried.

Later, a `calmWidth` of 0.98 saved only 0.02 points. Giving a foreseen rest the width 260 ms ahead, and not 400, gave a mean of 12.86% on ten seeds and 13.00% at worst, with a goodput of 0.951 and a slowest job of 0.935. It was not kept, since a job that its rack held down was then no longer told so. That was not traced.

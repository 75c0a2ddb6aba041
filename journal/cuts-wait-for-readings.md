# A cut waits until computing cards read within their limits

**Problem.** A node handed watts back once its cards had had time to obey, and found a deaf card out about 0.4 s later, or 1.4 s with a sensor that averages over a second. A recount could end in between, and `splay cap set` then said that a cap was in force which the draw passed.

**Wrong guess.** [An earlier entry](bugs/cut-with-no-room-for-failed-cards.md) took it that waiting for the readings would delay every cut. A recount already waits half a second for old leases to end, and most sensors have shown the new limit by then.

**Options.** Each was built, and simulated on 180 nodes of eight 700 W cards whose jobs have periods of 1 to 10 s. There were six cuts, of 5 to 34%. The figures are the seconds until the quickest and the slowest was in force. The promise is 2 s.

| cards | no wait | computing cards are seen | resting cards too count at their peaks until they compute |
|---|---|---|---|
| ideal | 0.9 to 1.0 | 1.0 | 0.9 to 2.1 |
| rough | 1.0 | 1.0 | 1.0 to 2.0 |
| rough, under a rating | 1.0 | 1.0 | 1.0 to 1.9 |
| sensors that average over 1 s | 1.0 | 1.0 to 1.3 | 1.0 to 1.5 |
| sensors that are said to lag by 0.5 s, on four feeders | 1.0 | 1.0 | 1.2 to over 8 |

The second is chosen. It moves goodput by 0.0014 at most. The third breaks the promise on a healthy site, and a checkpoint or a stall would hold every cut up for as long as it lasted. Loading a resting card with ballast would shorten that, but ballast is off on most nodes, and it would raise the draw just when the operator needs it down. That was not built.

**How.** While a lower cap waits, each reply says so. The node then counts what any card reads over its ordered limit as overdrawn, which the recount already waits for. The leveller treats those watts as still falling, so the other cards make room for them.

**Left open.** A deaf card whose job rests for the whole of the cut. `TestACutWaitsUntilAcceleratorsAreSeenToObeyIt` is expected to fail. `TestACutWaitsUntilComputingStandInCardsAreSeenToObeyIt` shows the fix on real processes.

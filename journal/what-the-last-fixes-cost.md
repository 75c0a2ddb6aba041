# What the fixes since 11724a18 cost

The published scenarios were simulated again at 304de1c2, on seed 4101. None broke a promise. `halvard` and `rough` kept their goodputs of 0.9781 and 0.9438. These moved most:

| scenario | goodput | ballast | swing |
|---|---|---|---|
| `rough-twins` | 0.9648 to 0.9511 | 2.18% to 6.98% | 1.97 U to 1.73 |
| `rough-slow-writes` | 0.9846 to 0.9727 | 0.32% to 4.37% | 1.94 U to 1.33 |
| `cap-cut` | 0.8761 to 0.8663 | 0.04% to 0.05% | 2.51 U to 2.69 |
| `shift-change` | 0.8975 to 0.8976 | 0.60% to 3.64% | 2.01 MW to 0.87 |
| `checkpoints` | 0.9848 to 0.9864 | 1.05% to 2.08% | 2.10 U to 2.20 |
| `first-checkpoint` | 0.9791 to 0.9958 | 1.76% to 2.31% | 2.54 U to 2.37 |
| `cold-start` | 0.7921 to 0.8161 | none | 2.92 U to 2.53 |

No cost was traced to one fix. Each fix had been measured on `halvard` and `rough` alone, and those showed nothing. I guessed that the first two rows came from [the rule for jobs with two lows](bugs/a-deep-dip-was-taken-for-the-exchange.md), and that their cost bought nothing. Both guesses were wrong. It is [the standing fill](wide-faults-and-twins.md#not-mended), which a stall needs, and neither scenario has a stall.

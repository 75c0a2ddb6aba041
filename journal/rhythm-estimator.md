# Predicting edges from a power sensor

**The problem.** Asking ahead of a compute phase and handing back on its end is most of splay's gain over a static cap. Jobs are unmodified, the level moves every
100 ms, and the agent's own limit shapes what the sensor shows. All figures are simulated.

## Edges and work, not spectra

Autocorrelation and a phase-locked loop were set aside unbuilt. Both assume that the period stands still, but jitter here accumulates like a random walk and the period follows the level. So the best
predictor is the last edge plus the next phase's length, and the job's own jitter bounds it.

The compute phase is measured in work, with a three-state Kalman filter (the work and two corrections to the speed curve). For a 4 s job with 1% jitter the bound is 12 ms at the start and
29 ms at the end. The first build made 14 to 15 and 32 to 35 ms on 12 readings a second, and lost 0.1% of the work to late limits. With a linear speed curve, far from the prior, it made 15 and 35 to 38.

## A sensor that averages over a second

| option | 3 s job, limit bites | limit never bites | gang of three | 1 s job |
|---|---|---|---|---|
| date each edge by the mean's ramp, refined by the limit's flag (f045204) | 8 and 13 ms, but the exchange's draw read 655 W for 500, so the limit never reached the floor | errors of 120 to 320 ms; 2.5 to 3.4% of the work lost | never known | never known |
| **a second estimator on the flag alone; the mean only for keeping time** | 6 and 13 ms, at the floor | steady limit, nothing lost, period right | the same | 6 and 5 ms |

Deconvolving the mean with the decided edges was worked through on paper and dropped: if the exchange is shorter than the mean, "a shallow quiet as long as the mean" fits as well as the truth.

Wrong guess: that a flag which keeps a rhythm is telling of the job. In a gang it goes to whichever member is slowest, and by chance looked rhythmic 9% of the time, at a cost of 0.6%.

## Gangs teach each other false rhythms

A gang moves at its slowest member's speed, so one member's mistake is every other member's reading. That showed four times, each on the whole stack and not in the unit rig.

| seen | cause | cure |
|---|---|---|
| One gang of 125 ran at 0.76. | The level of a small feeder wobbles by 8%. The dips crowded the true exchange out of the eight remembered troughs, and one member took 1,940 W for its exchange. | Shallow troughs are ignored while the known exchange keeps coming. Slowest 0.94. |
| With a 100 ms mean, gangs of 512 ran at 0.87, and the site at 0.916 against static's 0.949. | A late member held the rest at about 950 W. They learned that as their exchange, and then held the gang there themselves. Their work was also counted at the level, not at the draw. | In a gang, any trough above the floor is ignored while a lower one recurs. A brief mean is read like a sharp sensor. 0.925 and 0.955. |
| With an exchange above the floor, 70% of the members of 64-node gangs never knew their rhythm. Goodput hid it, being equal to static's. | A member's resting limit lay 2.5% above the exchange, so one that rested early made compute look quiet to the others. | In a gang it lies seven deviations of noise above. 0.3% unknown; 0.957 became 0.965. |
| With a 1 s mean the site ran at 0.844. | A slow sensor cannot tell a late member from an exchange at all. | Gangs hold a steady limit. |

For the last, by the largest gang that may hand watts back (static: 0.948):

| nodes | 1 | **2** | 8 | any |
|---|---|---|---|---|
| mean of 1 s | 0.952 | **0.953** | 0.946 | 0.854 |
| mean of 300 ms | 0.946 | **0.949** | 0.952 | 0.940 |

So on slow sensors a site of large gangs gains nothing over a static cap. With sharp ones, the same site scores 0.968 without the hook and 0.966 with it: what is left is not the estimator's.

## Models that could not get out

Sampling every member's model in a run, and counting those that differ from their job's median, found more than goodput did.

- Some gang members had learned an exchange of 50 ms while power ramped up. The true 0.6 and 1.6 s then took turns as their "long pause" for ever. Three misses in a row now restart the exchange.
- Half of the hooked jobs with a deep pause had taken the pause for their exchange. The resting limit then bit in the true exchange, which so never showed as a trough. With the hook, the exchange is now read directly.

## Knowing when it does not know

A job with 70% jitter was first called known 45% of the time. A model that has just restarted has a wide tolerance, and exchanges that fitted it outvoted compute phases that did not. Now a miss costs three fits,
and exchanges count only while compute phases fit. Pure noise was called known 82% of the time in `splay analyze`, because a phase of one reading fits anything; such phases now prove nothing.

## Its accuracy at bf03b58

"Rough" cards refresh every 100 ms, have sensors that are off by up to 3% and a flag that misses 20%, and need up to 5% more or less than each other. Their job has micro-batches and 3% jitter.
The others are exact but for 1% noise, and their job has 1% jitter. The error is the root mean square, bias included, in the last forecast on which the agent could still act
(`go test ./internal/power/rhythm -run EdgesAre -v`). It leaves out any error in `sensor_lag_ms`, which shifts edges and writes alike.

| job | start | end |
|---|---|---|
| 4 s, duty 0.7 (jitter alone gives 12 and 29 ms) | 15 ms | 26 ms |
| 0.5 s | 5 ms | 5 ms |
| 3 s, jitter 0.5%; a 1 s mean, 300 ms late, with 3% noise | 7 ms | 13 ms |
| rough, 4 s (jitter alone gives 36 and 87 ms) | 46 ms | 100 ms |
| the same on four nodes | 39 ms | 90 ms |
| rough, 0.5 s | 23 ms | 22 ms |
| rough, 40 s | 266 ms | 491 ms |

Over 60 kinds of rough job, of 0.5 to 30 s and one to sixteen cards, the rhythm is known for 99% of the time after the first few cycles (`-run ManyKinds`).
Where micro-batches dip as low as the exchange, the rhythm that is learned may be theirs, with the exchange as its long pause.

After two minutes on rough cards, a job of 6 s that picks its limit by its learned curve loses 0.1 to 0.8% beside one that knows the true curve (`-run LimitChosen`).
Evening out gains 1.8 to 2.3% of work at the same mean limit, for gangs of 16 nodes to one whose speed is in proportion to their limit (`go test ./internal/power/sense -run Weights -v`).

## Limits of tests that had been widened

The error that an edge may claim is 2.2 times the true one again, and the loss of speed that a job is told is again within a quarter of the truth. Both hold with no change to the product. What a probed job may lose is 0.6% again for two of the four curves. The other two lose 0.64% and 0.72%, and keep the limit of 0.8%. Six or eight turns of probing mend the first and take the curve with a knee to 1.0%, and a larger probe makes both worse. Over 30 seeds in place of 6, that curve loses 1.3%. The likely cause is the prior, which has no curve with a knee. All of this is simulated.

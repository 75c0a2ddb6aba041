# Making the rivals fair

## The problem

A comparison is worth nothing if the rivals are tuned to lose. They also had to show the known failures without being built to: a 20 MW lock under late telemetry,
a lock on a harmonic, and a lock that outlasts the lag. So each constant was chosen on a site with fresh telemetry, by the measure that its operator would use.
All figures are simulated, on seed 1 of `halvard` without its event and over 120 s, unless said otherwise.

## `reactive`

The first reading of "shed the excess from whoever computes" had no memory: limit = peak − excess ÷ computing (8efa9bd). It does not cap at all. The excess that it sees
is already the throttled one, so the draw settled at 61.8 MW behind 60. Its lock on `twins-lag` reached only 8.3 MW. The limit now keeps what it has shed.

| gain | mean excess over the cap | highest | worst aligned minute on `twins-lag` |
|---|---|---|---|
| 0.1 | 0.358% | 3.0% | 3.7 MW |
| 0.2 | 0.340% | 3.2% | 19.1 MW |
| 0.3 | 0.323% | 3.2% | 20.0 MW |
| 0.4 | 0.312% | 3.2% | |
| **0.5** | 0.306% | 3.3% | 20.0 MW |
| 0.7 | 0.319% | 3.5% | |
| 1 | 1.266% | 8.1% | 19.6 MW; it oscillates even with fresh telemetry |

The optimum is shallow. An operator who knew of the lock would take 0.1, which costs little and locks far more slowly; the manual says so. One who did not would take 0.5.
With a margin of 4% it stays under the cap and scores 0.9806, the same as `averaged`, so a margin was left to that policy.

The harmonic lock was first sought with the lag of `twins-lag` changed for its four minutes. At 0.5 s R2 reached 0.78, but with R1 at 0.11. At 0.8 s R2 had reached only 0.10: the throttle
integrates, which adds a quarter turn to its lag, and growth is slow there. With 0.7 s from the start, three seeds had R2 over 0.98 and R1 under 0.1 at 240 s.

## `averaged`

| margin | goodput | highest draw | the same on `halvard-tight` | |
|---|---|---|---|---|
| 2% | 0.9845 | 100.8% | 0.9347 | 100.3% |
| 3% | 0.9825 | 99.7% | 0.9312 | 99.0% |
| **4%** | 0.9806 | 98.8% | 0.9265 | 97.9% |
| 6% | 0.9766 | 96.6% | 0.9171 | 96.1% |

3% was chosen first (18fad97). Over five whole runs of `halvard-tight` it crossed the cap for 0.1% of the time in the worst, so it became 4%.

This is the uncomfortable result: on a large site of unrelated jobs, a slow loop and a margin lose little more than the best that grants could do (0.9855). What grants buy there is the
guarantee and the swing, not goodput. On `small`, with 48 jobs, a 3% margin was over the cap 42% of the time.

## `banded`

| cut above, aim at, release below | goodput | highest draw | the same on `halvard-tight` | |
|---|---|---|---|---|
| 99, 95, 90% | 0.9769 | 96.6% | 0.9141 | 95.4% |
| the same, releasing to the peak at once | 0.9793 | 98.1% | 0.9283 | 98.4% |
| **99, 96, 93%** | 0.9787 | 97.8% | 0.9181 | 96.1% |
| 99, 97, 95% | 0.9832 | 100.5% | 0.9309 | 100.8% |

Releasing to the peak scores better only because it happens before the measures begin. The jobs' unthrottled mean is 62.6 MW, so each such release puts the site over its cap until the next poll.

## The bounds

The bound prices watts and lets each job choose its best limit. On seed 1 it gives 0.9886 and 0.9400 at 60 and 48 MW, and 0.9851 and 0.9343 with the floors reserved. A separate job-level model had
0.989, 0.940, 0.985 and 0.935. `static` scores 0.9483 and 0.8788 against that model's 0.948 and 0.879.

## Each rival at c5e4e74 and before

### How they do

The worst of five seeds, from `splay compare scenarios/NAME.json --seeds 5 --out DIR`. splay's own figures are in results.md.

| | `halvard`: goodput | swing | peak draw | time over the cap | `twins-lag`: goodput | swing | peak draw | time over the cap |
|---|---|---|---|---|---|---|---|---|
| `uncapped` | 1 | 4.1 MW | 110% | 100% | 1 | 1.6 MW | 107% | 94% |
| `static` | 0.948 | 2.8 MW | 86% | 0 | 0.950 | 1.2 MW | 83% | 0 |
| `reactive` | 0.954 | 45.9 MW | 116% | 65% | 0.938 | 20.0 MW | 133% | 43% |
| `banded` | 0.979 | 3.1 MW | 99% | 0 | 0.990 | 2.0 MW | 102% | 15% |
| `averaged` | 0.980 | 3.1 MW | 99% | 0 | 0.989 | 1.6 MW | 101% | 8% |
| physical bound | 0.989 | | | | 0.997 | | | |
| bound for grants | 0.985 | | | | 0.989 | | | |

On a large site of unrelated jobs, `averaged` is a serious rival: it gets most of the goodput on offer. It guarantees nothing, and the margin that suits
3,000 jobs is too small for 1,000.

### On rough cards, and with a rating

Goodput, the worst of five seeds, from `splay compare scenarios/NAME.json --policies static,averaged,fixed --seeds 5 --out DIR`.

| scenario | `static` | its slowest job | `averaged` | `fixed` | its limit | its time over the cap |
|---|---|---|---|---|---|---|
| `halvard` | 0.948 | 0.940 | 0.980 | 0.982 | 1,805 W | 0 |
| `halvard-surge` | 0.948 | 0.940 | 0.980 | 0.989 | 1,882 W | 91% |
| `rough` | 0.907 | 0.789 | 0.961 | 0.966 | 569 W | 0 |
| `rough-surge`, `rough-slow-writes` | 0.907 | 0.789 | 0.961 | 0.982 | 623 W | 95% |
| `rough-gentle` | 0.939 | 0.851 | 0.947 | 0.963 | 561 W | 0 |
| `rough-twins` | 0.920 | 0.918 | 0.978 | 0.990 | 648 W | 66% |

With a rating, `fixed` spends all of it in ordinary running, and has none left for a surprise. It is chosen without regard to the swing:
on `rough-twins` all three policies leave the jobs locked, at 15 to 27 U.

### How a late throttle fails

`reactive` on `twins-lag`, seed 1. The jobs' period is 3 s.

| telemetry lag | swing | R1 | R2 | |
|---|---|---|---|---|
| 0.1 s | 0.8 MW | 0.01 | 0.00 | scattered |
| 1.5 s, for four minutes | 20.0 MW | 1.00 | 1.00 | every job in step |
| 0.1 s again, 100 s later | 18.1 MW | 0.66 | 0.48 | the lock outlives its cause; 11.1 MW are left when the run ends |
| 0.7 s throughout | 17.4 MW | 0.05 | 0.99 | two opposed clusters, which R1 does not show |

A gain of 0.1 slows the lock down enough to ride out these four minutes with a swing of about 4 MW. On `halvard`, whose jobs have no common period, the 45.9 MW is the
throttle's own oscillation during the 90 s of late telemetry.

### Swing against lag

![Swing and goodput against telemetry lag, for reactive and splay](lag-sweep.svg)

This is `splay sweep scenarios/twins-lag.json --out DIR`, on seed 1 and at commit 36032d4. `reactive` locks at most lags from 0.6 s on, and is spared only near whole periods, when its
late news happens to fit. splay throttles on no telemetry: from 0 to 6 s its swing stays under 0.27 MW and its goodput at 0.984.

The lags on splay's own path do cost something. These are from the same command with `--policies splay` and `--lag`; `static` scores 0.950.

| `--lag` | value | goodput | swing | |
|---|---|---|---|---|
| `sensor` | 0.1 to 2 s | 0.978 to 0.983 | under 0.57 MW | |
| | 3 s, a whole period | 0.947 | 1.85 MW | |
| `actuation` | 0 | 0.986 | 0.21 MW | |
| | 100 ms | 0.981 | 0.34 MW | |
| | 300 ms | 0.970 | 0.39 MW | |
| `network`, one way | 10 ms | 0.982 | 0.38 MW | |
| | 80 ms | 0.972 | 0.54 MW | |
| | 100 ms | 0.588 | 1.70 MW | too slow for a 500 ms lease, though no promise breaks |

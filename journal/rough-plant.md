# A plant with cards like real ones

## The problem

The first plant gave every card one delay, an honest flag and a read-back of the limit in effect. splay's gain over a static cap was measured on that, and
vanished on a trial plant with slow writes, held sensors and cards that differ. The plant also had to burn ballast and to meter each feeder and each node
without a lease, since a surge rating is judged on those.

## Where the draw is worked out

The first plant worked out the draw for each gang, in one multiplication while all its cards drew alike, and a sensor looked back through the gang's regimes and
the node's limits. Ballast, feeders and leases all belong to nodes, and with uneven cards no two draw alike. Keeping that shortcut would have needed a second
path for nodes with ballast, a third for nodes without a lease, and a split of each gang by feeder. That was thought through and not built.

Now a gang only publishes its regime, and each node whose cards may have changed is measured once at the end of the instant. The same row of watts serves the
sensors and the meter, so they cannot disagree. On `twins-lag`, whose cards are all alike, a run went from 172 to 191 s of processor time (one run each, side by
side on a busy machine), and goodput stayed at 0.9843.

A write that settles is four events, and they are what costs. On `rough-surge`, under the first agent's many writes, the plant was 32% of a run and reading the
sensors under 2%. Most of that is waiting for memory. Putting all that a step touches into one 64-byte record for each card, and measuring a node only if a
card's draw really moved, took `BenchmarkRough` with two writes a card a second from 108, 107 and 95 ms to 100, 90 and 82 ms, run alternately.

## What the format left open

| question | answer | why |
|---|---|---|
| Is a write a raise against the limit in effect, or the one last written? | last written | Otherwise a write that takes back a pending raise would count as a raise itself, be delayed, and pass the operator's true bound on lowering |
| What does a stalled job draw? | what its exchange, or its long pause, draws | It is still in that phase. It makes no progress |
| When is a feeder's debt taken? | at the end of each 100 ms row | Draw and grants reach the meter on separate timelines. Adding both into one cell for each row needs no queue to join them. The site's debt is taken the same way |
| What is `fixed` granted? | the cap | Its limits add up to more than the cap, and the question is only whether its draw keeps to it |

## Checks

On seed 1 of `rough`, `static`, `averaged` and `uncapped` score 0.907, 0.962 and 0.997; the trial plant gave 0.905, 0.961 and 0.997.

The judge was compared with an independent referee on 96 runs. Their verdicts differed once, by design: a comparison policy has no processes, so it is not
required to lose leases in a blackout. One figure differed once, 1.575 U against 1.552, because the referee's floating-point division put a job that starts
exactly on a row's edge into the row before.

Live, on 60 nodes with writes that block, `scenarios/live/rough-surge.json` scored 0.9033 against 0.9015 in virtual time, at 3.36 writes a card a second in both.

## What went wrong

The fault search checked each node's limits by reading them back. Once a read-back gave the value last written, that check passed without looking at what the
cards obeyed. Pointed at the limits in effect, it failed 6 of 155 seeds at once: the guard allowed for 500 ppm of clock drift where leases allow for 2,000, and
so gave watts back a fraction of a millisecond early. The old read-back had hidden that.

A test expected a stuck card to push a node without a lease over its floor. It does not while its gang has other cards at the floor, since it then draws only what their pace needs.

## Worse cards

`tools/hardwaresweep` changes one field of `actual` at a time, and raises the operator's stated bounds until they are true again. The longest write, actuation and settling
bring rough cards to the 350 ms that a lease has room for. These figures are of release c5e4e74, whose band was different, and of seed 1 alone; two runs that differ only slightly can be 0.005 apart on `twins-100`.

```sh
go run ./tools/hardwaresweep scenarios/sweep/*.json scenarios/uneven/two-kinds.json scenarios/uneven/bad-cards.json
```

`rough-100` and `twins-100` are `rough` and `rough-twins` on 100 nodes. In `deep-cut` the nodes' base draw is half of the cap, jobs have three priorities, and a cut leaves little above the floors.
Each cell gives the goodput of a static cap, of splay with no rating, and of splay with a rating of 1.25 for 10 s. ✗ marks where splay is more than 0.003 under the static cap.

| change | `rough-100` | `deep-cut` | `two-kinds` | `bad-cards` | `twins-100` |
|---|---|---|---|---|---|
| none | 0.909, 0.942, 0.968 | 0.790, 0.810, 0.848 | 0.918, 0.942, 0.965 | 0.831, 0.849, 0.890 | 0.921, 0.918, 0.964 |
| `overshoot` 0.15 | 0.916, 0.949, 0.970 | 0.804, 0.817, 0.847 | 0.928, 0.948, 0.966 | 0.846, 0.863, 0.894 | 0.928, 0.927, 0.962 |
| `sensor_lag_ms` 300 | 0.909, 0.939, 0.969 | 0.790, 0.806, 0.852 | 0.918, 0.941, 0.964 | 0.831, 0.848, 0.891 | 0.921, 0.928, 0.964 |
| `sensor_lag_ms` 1000 | 0.909, 0.934, 0.968 | 0.790, 0.801, 0.852 | 0.918, 0.935, 0.965 | 0.831, 0.832, 0.884 | 0.921, 0.917 ✗, 0.960 |
| `sensor_hold_ms` 300 | 0.909, 0.938, 0.962 | 0.790, 0.805, 0.842 | 0.918, 0.934, 0.963 | 0.831, 0.835, 0.885 | 0.921, 0.916 ✗, 0.962 |
| `sensor_hold_ms` 1000 | 0.909, 0.914, 0.954 | 0.790, 0.787 ✗, 0.832 | 0.918, 0.914 ✗, 0.963 | 0.831, 0.811 ✗, 0.874 | 0.921, 0.899 ✗, 0.953 |
| `sensor_bias` 0.1 | 0.909, 0.941, 0.965 | 0.790, 0.807, 0.841 | 0.918, 0.940, 0.961 | 0.831, 0.847, 0.884 | 0.921, 0.919, 0.955 |
| `sensor_offset` -0.1 | 0.909, 0.940, 0.971 | 0.790, 0.810, 0.853 | 0.918, 0.941, 0.967 | 0.831, 0.848, 0.896 | 0.921, 0.916 ✗, 0.968 |
| `sensor_offset` 0.1 | 0.909, 0.942, 0.963 | 0.790, 0.809, 0.824 | 0.918, 0.941, 0.954 | 0.831, 0.845, 0.867 | 0.921, 0.918 ✗, 0.945 |
| `flag_late_ms` 1000 | 0.909, 0.941, 0.967 | 0.790, 0.810, 0.847 | 0.918, 0.941, 0.964 | 0.831, 0.845, 0.891 | 0.921, 0.917 ✗, 0.964 |
| `flag_missed` 0.6 | 0.909, 0.942, 0.968 | 0.790, 0.810, 0.847 | 0.918, 0.941, 0.965 | 0.831, 0.842, 0.891 | 0.921, 0.915 ✗, 0.963 |
| `flag_missed` 1 | 0.909, 0.936, 0.967 | 0.790, 0.805, 0.846 | 0.918, 0.938, 0.964 | 0.831, 0.834, 0.889 | 0.921, 0.910 ✗, 0.963 |
| `flag_false` 0.1 | 0.909, 0.941, 0.968 | 0.790, 0.810, 0.848 | 0.918, 0.941, 0.965 | 0.831, 0.849, 0.890 | 0.921, 0.917 ✗, 0.965 |
| `flag_false` 0.5 | 0.909, 0.933, 0.965 | 0.790, 0.797, 0.842 | 0.918, 0.935, 0.964 | 0.831, 0.834, 0.887 | 0.921, 0.906 ✗, 0.959 |
| `write_ms` 25 | 0.909, 0.937, 0.965 | 0.790, 0.804, 0.845 | 0.918, 0.927, 0.962 | 0.831, 0.843, 0.888 | 0.921, 0.918, 0.962 |
| `actuation_ms` 210 | 0.909, 0.936, 0.965 | 0.790, 0.805, 0.845 | 0.918, 0.934, 0.962 | 0.831, 0.836, 0.888 | 0.921, 0.911 ✗, 0.963 |
| `raise_extra_ms` 400 | 0.909, 0.933, 0.965 | 0.790, 0.803, 0.843 | 0.918, 0.921, 0.963 | 0.831, 0.828, 0.886 | 0.921, 0.895 ✗, 0.961 |
| `raise_extra_ms` 1000 | 0.909, 0.923, 0.965 | 0.789, 0.788, 0.836 | 0.918, 0.895 ✗, 0.962 | 0.830, 0.815 ✗, 0.870 | 0.921, 0.902 ✗, 0.944 |
| `settle_ms` 180 | 0.909, 0.937, 0.968 | 0.790, 0.807, 0.848 | 0.918, 0.933, 0.963 | 0.831, 0.838, 0.889 | 0.921, 0.911 ✗, 0.960 |
| `card_spread` 0.1 | 0.896, 0.940, 0.967 | 0.771, 0.802, 0.843 | 0.901, 0.936, 0.964 | 0.812, 0.845, 0.889 | 0.908, 0.913, 0.960 |
| `card_spread` 0.2 | 0.867, 0.917, 0.960 | 0.731, 0.755, 0.817 | 0.871, 0.906, 0.962 | 0.768, 0.807, 0.876 | 0.875, 0.873, 0.959 |

splay broke no promise in these runs, and broke every lock. **With a rating it is always ahead of the static cap. With none it falls behind in two cases:**

- Readings are held for a second, or raises come a second late. It then loses up to 0.023.
- It has to break a lock, which a static cap leaves in place. Delaying the jobs costs about as much as splay gains on good cards, and more on worse ones. With no lock, `twins-100` scores 0.940.

### When the stated bounds are false

The same command also leaves the bounds as they were. "Reported" means that `splay grants` shows the cards as bad.

| change | reported | promises broken in the five scenarios |
|---|---|---|
| `overshoot` 0.25 | every node | the draw passes the grants, and with no rating the cap |
| `sensor_lag_ms` 1000 | nearly every node | the swing reaches 3.1 U on `twins-100` with a rating |
| `sensor_bias` 0.25 | three nodes in four | none |
| `sensor_offset` 0.2 | every node | none |
| `sensor_offset` -0.2 | **no** | **with a rating, the energy beyond the grants passes it** |
| `write_ms` 60 | seldom; the agent logs slow writes instead | none, but goodput is up to 0.2 under a static cap's |
| `actuation_ms` 800, `settle_ms` 1000 | a tenth to three quarters of the nodes | with no rating, the draw sometimes passes the grants |

Sensors that all read too low look like jobs that draw less, and nothing on a node can tell the two apart. Before you state a rating, compare the draw in `splay status` with a meter, and set `sensor_error` to cover the difference.

# What a site would gain

## The problem

Goodput at a fixed cap is the engineer's measure. A site's owner asks how many more accelerators the feed would carry, with no job worse off than under a static cap. All figures here are simulated.

## What "as fast" means

`scenarios/small.json`, the worst of three seeds. The static cap has a mean speed of 0.948, and its slowest job 0.940.

| nodes under splay | mean speed | slowest job, whole run | slowest job, once settled |
|---|---|---|---|
| 24 | 0.973 | 0.925 | 0.954 |
| 25 | 0.965 | 0.918 | 0.946 |
| 26 | 0.956 | 0.909 | 0.936 |
| 27 | 0.946 | 0.900 | 0.923 |

- By the mean alone, 26 nodes fit: 8.3% more. But the slowest job is then slower than it was.
- By the slowest job in the records, none fits. That figure includes the rise from the floors at time 0, which a static cap does not have.
- **By both, with the slowest job taken after settling**, 25 fit: 4.2% more. This is what the command gives. A second, short run of the same seed says how much work to take off, which costs up to 40% more time.

## On logs

| logs | cap, for 24 nodes of 8 unless stated | static | splay | gain |
|---|---|---|---|---|
| Made up: ten jobs with periods of 2 to 12 s | 256 kW, for 40 nodes with a base of 2.4 kW | 0.948 | 0.964 | 2.5% |
| Real: a 6 s load step on an RTX 3090 | 60 kW | 0.920 | 0.917 | none |
| The same on an RTX 4090 | 58 kW | 0.935 | 0.933 | none |
| The same on an A100 | 30 kW | 0.947 | 0.945 | none |

The real logs are those of Yang et al., "Accurate and Convenient Energy Measurements for GPUs". They hold one steady load and no rhythm, so there is nothing to move, and splay's margin for rough sensors costs 0.002 to 0.003. No real log of a training job was at hand.

The search is a flag, and not part of every comparison, because it takes up to nine of splay's runs for each seed in place of one.

# Like jobs still run at unlike speeds on a dense site

A developer (a model) made these attempts at `TestLikeJobsRunAtLikeSpeedsOnADenseSite`, and kept none. All figures are simulated.

**What the traces showed.** There are two causes. A job with a cycle of 10 s and 3% of jitter has only four turns of probes, learns almost nothing from them, and stays at the mean limit while its like are raised. Others are sure of a slope of 0.55 where the truth is about 1, and take their speed to be 0.93 where it is 0.84. I guess that their evidence is mostly from the first rise, and that the candidate curves all flatten above it.

Each figure is the slowest job's lag behind the median of its kind. The test allows 0.05.

| attempt | seed 2 | 3 | 5 | 6 |
|---|---|---|---|---|
| none | 0.088 | 0.066 | not run | not run |
| Probes go on for up to 40 turns while the slope's deviation is over 0.2. | 0.057 | 0.041 | 0.071 | 0.052 |
| That, with candidates whose linear part is up to 0.8 | 0.039 | 0.035 | 0.064 | 0.090 |
| That, with the part spread evenly up to 0.9 | 0.098 | 0.059 | 0.097 | 0.043 |

The longer probes gained about 0.001 of goodput on each of four seeds. The site's two kinds of job have one size and one exchange, so the market pools them as one, and cannot tell a misjudged job from one that memory bounds.

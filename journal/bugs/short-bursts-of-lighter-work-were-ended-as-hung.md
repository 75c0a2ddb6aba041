# Short bursts of lighter work were ended as hung

**Found by** an independent tester (a model), on real processes. A job with `--stall-after 15s` trained at 650 W with exchanges at 300 W. It then evaluated at 450 W for 0.3 s of every 2.5 s, and idled between. It was ended as hung, though the manual says that such a draw ends no job.

**Cause.** The bursts were too low to be the job's usual work. And lighter work counted only once it was a fifth of the last 3 s, so that noise on one of a giant's sensors could not keep its hang from being seen.

**Fix.** A reading of lighter work also counts by itself if it is 30% over the running mean of the draw. A rank that hangs draws steadily, and noise does not rise so far. We did not lower the fifth, since a rarer burst would still have been missed, and noise would have counted sooner.

**Cost.** A hung job is not ended while something else on its accelerators draws such a burst in every span. A sensor that averages over a second flattens a short burst, which can then read as under a fifth of the range. That is the known issue of work that draws what a hang does.

**Test.** `TestShortBurstsOfLighterWorkAreNoRest`.

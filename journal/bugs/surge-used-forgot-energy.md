# The surge in use forgot its energy

**Found by** a developer (a model), as a gap in [the paging of long ratings](paging-a-long-rating.md).

**How it showed.** A fifth over the cap for 15 minutes is 1.2 times a rating of 1.25 for ten minutes, and the figure was 0.8.

**Cause.** The energy was summed afresh over the five minutes of samples that the leader keeps, and a new leader began with none.

**Fix.** Each sample carries the sum on from the one before. The summary of the last minute that a leader sends to its successors has the sum too, in a last field that earlier releases skip. It starts again after a minute with no sample, since the nodes are then most likely at their floors.

**Cost.** An error of the sensors now adds up for as long as the mean draw is over the cap. Two simulated sites of 4 and 24 nodes ran for 20 minutes under a tight cap with a rating of 1.25 for 10 s. Their means stayed at least 2.4% under the cap, and the figure did not grow.

**Test.** `TestTheSurgeUsedCountsAllOfALongRating`, which now also changes the leader.

# A quick job's exchanges passed for one long burst of work

**Found by** `TestHangSearch`, in seed 58. A working job on a sealed site was ended as hung. It computed for 45 ms in each 300.

**Cause.** Such bursts can fall between the readings, so a rank is sure of a lull only once it has seen work last for 150 ms. While this job's levels were being learnt, its exchanges counted as work too, and two seconds of cycles passed for one burst. That ended when the level rose over the exchange, and the bursts then went unseen.

**Fix.** A burst does not count if it ends at a reading that would have been work when it began.

**Cost.** A job that hangs right after such a burst, with no other before it, is not ended. No hang in seeds 1 to 60 was ended later than before.

**Test.** Seed 58 in `TestHangsThatWereMisjudged`.

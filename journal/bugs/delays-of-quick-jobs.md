# Delays of very quick jobs made the draw dip

**Found by** a run of 1,000 generated sites, by a model (seed 700696). All figures are simulated.

**How it showed.** While jobs with a cycle of half a second were being spread on rough accelerators, the draw fell under the bottom within a second of each round of delays, and swung by up to 3.3 U.

**Cause.** The leader paces delays by the energy that they withhold, which it took to grow with their length alone. But after any delay the limit has to be raised again, which took over 0.3 s there, and the node has to find the job's edges. The draw stayed low for half a second after the last ceiling had gone. A quick job's delay is a few tenths of a second, so the pace let several times too many go at once. The feeder's turns come too late for delays that brief.

**Fix.** The pace counts half a second more for each delay of a job whose cycle is under a second, and nothing more from 1.5 s. With that alone, eight seeds of the test's site swung by 1.6 to 2.5 U where they swung by 2.0 to 3.3. They burnt 1.5% where they burnt 2.5%, and their goodput rose by 0.006. With the other fixes, three of the worst swing by 1.7 to 1.9 U.

**Cost.** A lock of quick jobs takes longer to spread. [The figures](../swings-that-stay-open.md#what-the-later-fixes-cost) are with those of the other fixes.

**What failed.** Half a second more for every delay spread ordinary locks too slowly. `TestTheWholeStackBreaksALock` then swung by 1.54 U where it swings by 0.42, and its limit is 1.5. Adding only what the cycle lacks of a second left one of the eight seeds at 3.0 U.

**Test.** `TestDelaysOfVeryQuickJobsKeepTheSwing` in `internal/lab/sim`.

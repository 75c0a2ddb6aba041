# Brief dips of large jobs pass the band

**Found by** a run of 1,000 generated sites, by a model (seed 704351). All figures are simulated. This bug is open.

**How it showed.** With no fault and no start, the draw peaked at 773 kW, and 11 s later fell to 659 kW for 0.1 s, which is 3.05 U. The nodes gave U as 33 to 36 kW where it is 37, so the band was not too wide.

**Cause.** The largest jobs dip under their exchanges between micro-batches. No claim foresees a dip, U does not count it, and it is over before a write can act. A sweep that began in step, and has dips of its own, uses up the rest of the band. The site swings by 2.0 to 2.2 U if the sweep starts at random, or if either set of dips is taken out.

**What failed.** A narrower band [was tried earlier](dips-outlived-their-mistake.md) for this kind. It gained about 0.15 U, burnt more, and made stalls of quick jobs worse. Nothing further was tried.

**Test.** `TestBriefDipsOfLargeJobsKeepTheSwing` in `internal/lab/sim` is expected to fail. Its seed is the only one of 19 on which that site breaks the promise.

# Dips in the compute phase still widened U after they were known for dips

**Found by** a run of 1,000 generated sites, by a model (seed 700869). All figures are simulated.

**How it showed.** The three largest jobs dip to 377 W between micro-batches, and exchange at 445 W. Their nodes gave their swings as about 245 W where they are 184, so the band was too wide and the site swung by 3.11 U.

**Causes.** A node often takes the dips for the exchange at first, and the exchange for a pause. Two of the three had since found the true exchange. But they kept the draw of that "pause", which they had read in the dip that follows an exchange, and a job's swing goes down to its pauses. The third kept the dips as its exchange, because a higher level must be half as good again to replace a lower. That protects the learning of the rhythm, but is the wrong way to err for a budget.

**Fix.** A pause's draw must have lasted longer than a dip, and is forgotten when the exchange moves to another level. The swing goes by the higher of the exchange's level and the level that looks best now. The nodes now give about 180 W.

**Cost.** Such sites have a narrower band, and six of them burnt about 0.1% more of their energy.

**What failed.** That site's dips of 0.1 s are quicker than any answer, and it still swings by 2.5 to 2.98 U on its own seed and five others. Lowering the band's top by 0.3 of the usual surprise took about 0.15 U off that, but burnt more, and made stalls of quick jobs worse.

**What is left.** Dips that are long enough to look better than the exchange, which [no node can tell from one](../swings-that-stay-open.md).

**Test.** `TestDipsThatWereFirstTakenForTheExchangeDoNotWidenTheSwing` in `internal/power/rhythm`.

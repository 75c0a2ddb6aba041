# The onset of a stall was underestimated for jobs with brief rests

**Found by** a run of 1,000 generated sites, by a model (seed 700112). All figures are simulated.

**How it showed.** A site of jobs with a cycle of 0.74 s and an exchange of 80 ms swung by 3.45 U as they all stalled, and by 3.33 U with `splay swing ready on`.

**Causes.** The sensors hold each reading for 0.1 s, so such jobs have no known rhythm, and their cycle is timed by the rests that are seen. A missed rest doubles that time, and the mean took it in. Worse, while any accelerator of the node had ballast, only longer times counted. The nodes gave cycles of 1.1 to 2.8 s, so the feeder expected a stall to take the draw down about half as fast as it does. Its cushion also counted on half of the band's margin, which such jobs' own wobble uses up.

**Fix.** The cycle rises four times more slowly than it falls. It is left alone while the job's own accelerators have ballast, and other jobs' ballast no longer matters. For up to 0.5% of the energy, the cushion now leaves the margin alone and allows for a dip. The nodes now give about 0.9 s. Of eight seeds of that site, six broke the promise, by up to 4.0 U, and one does now, by 3.4 U.

**Cost.** Those sites burn 1.6% of their energy in a run with a stall, where they burnt 1.2%.

**What failed.** A cycle that rose ten times more slowly did no better. Nor did remembering more of a dip that passed the bottom. Lowering the top by what a stall would take the draw under the bottom helped some seeds, and took this one to 3.4 U.

**What is left.** A stall that finds the draw in a dip, or jobs so quick that enough would burn over 0.7% of the energy. `TestAStallOfVeryQuickJobsKeepsTheSwing` shows that, and is expected to fail.

**Test.** `TestRestsThatGoUnseenHardlyLengthenTheCycle` in `internal/power/agent`.

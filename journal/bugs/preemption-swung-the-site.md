# An urgent sweep's preemptions swung the site by 5 to 8 U

**Found by** an independent tester (a model). All figures are simulated.

**How it showed.** Sixty urgent jobs arrived on a full site of preemptible ones. All their victims stopped in one instant, the draw fell by over half, and no ballast was lit. The urgent jobs then came in on the ramp, which took over a minute if they swung gently.

**Causes.** Preemptions had no pace. And the feeders heard that anything was queued only with the leader's next advice, by when they had let the fall through.

**Fix.** Preemptions take the pace of cancelled jobs' stops, and one job's victims stop together. The leader advises the feeders as it proposes them, and counts the victims as queued. The same sweeps swing by 1.9 to 2.3 U, and all their jobs have started within about 8 s.

**Cost.** The later jobs of an urgent sweep begin their victims' grace periods some seconds later.

**What failed.** The early advice alone left a dip of 0.2 s, and 4.9 to 7.3 U.

**Test.** `TestAnUrgentSweepPreemptsWithinTheSwing` in `internal/lab/sim`.

## The pace was hardly used

Another independent tester (a model) found, on real processes, that 64 urgent jobs took 68 s to warn victims that used their grace, and that urgent jobs of a node each waited 10 s again and again. The leader dropped the preemptions that were not due, and the admitter searched again only after a second, or after 10 s if nothing had changed, while the pace can be used only 150 ms at a time. The first test hid this, since its victims stop at once and each start brings a new search.

The leader now tells the admitter when it puts preemptions off, and the search runs again at the next tick. That costs a search every tick for as long as preemptions wait. The tests are `TestVictimsThatUseTheirGraceAreAllToldAtThePaceOfStops` in `internal/cluster/controller` and `TestUrgentJobsOfANodeEachStartAtThePaceOfStops` in `internal/lab/sim`.

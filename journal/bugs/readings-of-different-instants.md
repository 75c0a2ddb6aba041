# Open: the report calls a kept curtailment exceeded as jobs end

**Found by** an independent tester (a model), on real processes, in 3 runs of 9. Three simulated nodes never drew over an order of 30 kW. The report listed excursions of 100 to 200 ms, of up to 31.2 kW.

**The likely cause** is that an allocator adds up each node's last reading, and those are of different instants. Watts that have just moved between nodes then count twice. That is not proved, and the tester's machine was crowded, which would widen the skew.

No fix was built. Calling every excursion of under 0.3 s unproven would end it, but `TestNoiseAloneMakesNoExcursion` demands that one true spike be called exceeded. A bound on the skew from the nodes' grants would keep both, and needs a new figure in the telemetry.

**Test.** `TestReadingsOfDifferentInstantsMakeNoExcursion` is expected to fail.

# The report called a kept curtailment exceeded as jobs end

**Found by** an independent tester (a model), on real processes, in 3 runs of 9. Three simulated nodes never drew over an order of 30 kW. The report listed excursions of 100 to 200 ms, of up to 31.2 kW.

**The likely cause** is that an allocator adds up each node's last reading, and those are of different instants. Watts that have just moved between nodes then count twice. That is not proved, and the tester's machine was crowded, which would widen the skew.

Calling every excursion of under 0.3 s unproven would end it, but `TestNoiseAloneMakesNoExcursion` demands that one true spike be called exceeded. A bound from the nodes' grants would keep both, but the history must also catch cards that ignore their grants, and it needs a new figure for every feeder and rack.

**Fix.** The series shows by itself when watts are moving. For the first 0.3 s, an excess counts only beyond the largest step of the half second before, less what noise explains, and by no more than 5% of the bound. The outcome is then unproven, and never kept. A spike from a steady draw, a tall one and one that lasts are still excursions. A handover that no move of the sum foretells would still be called one. The fix was tried on the tester's recorded readings, and not again on real processes.

**Tests.** `TestReadingsOfDifferentInstantsMakeNoExcursion` and `TestAnExcessThatNoMoveOfWattsExplainsIsAnExcursion`.

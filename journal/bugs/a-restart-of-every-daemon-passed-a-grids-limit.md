# A restart of every daemon passed a grid's limit

**Found by** an independent tester (a model), in simulation. The controllers and the agents of a sealed site were down for the same 2 s, as in a package's upgrade. The swing came to 2.3 times a grid's limit, on four seeds of six. Either restart alone passed it on none.

**Cause.** A new agent began with no settings, and waited for a keeper's first orders. Its own record of the limits said "floor" meanwhile, though its guard held the cards at 1,500 W. When a new keeper took a second to give orders, the agent took every card for deaf, and lowered them all to make up the excess. In a ramp with no lease it also left the corridor, which put out the ballast.

A second symptom had the same root. The new agent reported its cards as anywhere from idle to peak, so the ledger bounded none of their first moves. A feeder whose agents returned during a giant's climb jumped to the level of the others.

A third showed only on real processes, with stand-in cards. Each new guard switched a standing power floor off, wrote its preset again and switched it on, so the ballast went out for six writes of every card.

**Fix.** A new guard reads the preset back, and leaves a floor on that already has it. A new agent takes its guard's limits and least draws as if a keeper had ordered them, and reports the range that the guard has kept. The file that it reads is one that 0.6.0 writes too, so the upgrade to this release is covered.

**Cost.** None was measured.

**Tests.** `TestARestartOfEveryDaemonKeepsAGridsLimit`, `TestAgentsThatRestartInAGiantsClimbKeepAGridsLimit`, and `TestASealedSiteWhoseAgentsRestartDrawsWhatItsTwinDoes`. On real processes, `TestSealedStandInCardsKeepTheirSettingsAsEveryDaemonRestarts`.

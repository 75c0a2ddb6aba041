# A card that failed its probe let a cut in

**Found by** an independent tester (a model), on real processes, and in 0.6.0 too. A job stalled at 380 W, and its cards ignored a probe of 304 W. They were named as bad, and 1.3 s later a cut to 12 kW was called in force. The site drew 16.2 kW when the job resumed.

**Cause.** A card that had been found deaf stopped counting as unseen after a second, since it would be on record by then. But that ended its probe, so it read within its limit again, stayed in service and was charged only for the stall.

**Fix.** A card that has ignored a probe stays unseen until it is no longer blamed, and has been seen to obey.

**Cost.** A cut with no room for such a card's peak waits for a minute after it is mended.

**Test.** `TestASealedSiteConfirmsACutBesideAStallOnlyOnceTheCardsAreTested`, whose two deaf cases used to require the wrong answer.

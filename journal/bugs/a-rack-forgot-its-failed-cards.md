# A rack forgot its failed cards

Independent testers (models) failed one node's mock cards at 700 W beneath a rack of 18 kW. Jobs started on those watts and ran at 258 W a card, a cut was called in force that was not, and the rack drew 19.7 kW once that node's agent or the controller died.

**Cause.** The site's and the feeders' sums had a term for failed cards. The slices, a limit's room and what was in force each had a sum of their own, without it.

**Fix.** All of them now follow [one function](../what-a-node-may-draw.md). Reading the fix showed two more faults. The leases would have charged the neighbours for the same watts again. And a guard whose agent had died gave a node's sound cards their whole allocation beside cards that ignore their limits, so the agent now leaves it the floors.

**Cost.** The neighbours get less for as long as the cards count, even if those in fact obey.

**Tests.** Those of `exposure_test.go` in `state`, `TestNeighboursPayOnlyOnceForFailedAccelerators` and `TestTheGuardIsLeftOnlyTheFloorsBesideAnAcceleratorThatOverdraws`.

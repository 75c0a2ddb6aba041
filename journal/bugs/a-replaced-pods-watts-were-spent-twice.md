# After a cut, a replaced pod's watts were spent twice

**Found by** an independent tester (a model), who tried to break [an earlier fix](a-replaced-pod-crawled-after-a-cut.md). Two Jobs ran on 8 mock accelerators each, a third had been passed, and a cut left power for 17. The third's pod began while the first's was being replaced. All 24 were admitted, and the untouched Job fell to 324 W, under the least level of 350 W.

**Cause.** A gang that its reservation covers may use the other reservations' watts. Those included what a gang kept for a replacement, which is then admitted unchecked. The search's judge had copied the fix's rule, and excused just this.

The same rule counted accelerators and not watts under each cap. So a member that left one feeder could be admitted unchecked on another, where its gang had not begun.

**Fix.** A reservation records the most watts that it has had admitted under each cap. Only what it has vacated there is admitted unchecked, and every other gang is judged as if that were still admitted. The judge now counts so too. Even so, its 300 seeds missed the planted bug, so 100 more begin with a cut among gangs that have been passed.

**What it costs.** After a cut, a late gang stays at its floor until the vacated watts are released, even if no replacement comes. While a cap is short, each admission reads all the reservations. If the wiring changes during the gap, the replacement needs room under its named limits.

**Tests.** `TestAfterACutNoGangIsAdmittedInTheGapThatAReplacedMemberLeaves`, `TestAMemberThatIsReplacedOnAnotherFeederNeedsRoomThere`, `TestSearchForAnAdmissionOverBudget`.

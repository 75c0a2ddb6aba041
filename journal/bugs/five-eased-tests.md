# Five tests that had been eased or deleted

**Found by** an independent reader of the history (a model). Each strict form was run again. All figures are simulated.

| test | its strict form | outcome |
|---|---|---|
| `TestACurtailedPartLeavesItsWattsToTheRest`, which 8579c0ab lowered from 140 to 135 kW | failed, at 139.0 kW | The bug is mended, and the bound is 140 kW again. |
| `TestTheNodesThatAnOverloadedSiteCanCarryKeepTheirLeases` and `TestAFullStandbyKeepsItsOwnNodes`, which bc996f48 deleted | passed | Both are back. At 300% of the capacity 118 to 123 nodes keep leases, and 103 to 114 beside stalls, where 100 must. `expectEqualCap` still checks for flapping. a8d3aac5 mended the overload of nodes with no allocation. |
| Two tests of Kueue's check, which went with Slurm's licences | needed code that is gone | `TestEachAcceleratorIsReservedOnce` succeeds the first. The second's trigger is in the new `TestPodsThatAreMadeAfterADefaultHasRisenTakeNoOthersWatts`, which passes. |
| The searches' two minutes for a starved feeder, which 7597d9cf eased | failed on 1 of 700 curtailed seeds | It is open. `TestAStarvedFeederIsFedWithinTwoMinutes` holds seed 1277 to the old deadline. |
| "A faint swing and slow sensors", under 2.2 U | failed on 7 of 12 seeds, at up to 2.88 U | It is open. All 12 kept the promise of 3 U. `TestAFaintSwingIsLevelledUnderSlowSensorsOnEverySeed` shows it. |

## The bug that the lower bound hid

**Cause.** A feeder's share follows its demand, which is a mean over 10 s. A curtailment of a feeder lowers its cap, and so its share, at once. One of a named limit did not, so a feeder that could use 32 kW still had a share of 54 kW five seconds after the order was due.

**Fix.** While such a curtailment is due, the feeder's demand is at most what it lets the nodes use. The other half's limits then come to 146 kW. A curtailment of the feeder itself gives 154 kW, since watts that nobody wants are still divided by size. The fix costs a pass over the feeder's nodes at each survey, for that time.

## What is open

The draft's pace of half the budget in a minute passed on the same 700 seeds. It is known to fail on one of 3,000, so the searches keep a third. No new mend of either open bug was tried, for lack of time. [A deeper clip](a-level-that-chased-quick-jobs.md) has already failed for the faint swing.

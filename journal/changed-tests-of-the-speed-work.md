# The tests that the speed work since 04f0fd4d changed

Two independent checkers (models) judged the changes, and had written none of them. The checker of the queue and the clients read the changes up to 68514a2a, and did not run the tests. The checker of the power path covered them up to bc3b0122, and ran many in both forms. A third engineer (a model) made the weaker ones strict again, and judged the rest by reading them. Nobody has checked that engineer's own changes. All figures are simulated.

## They had become weaker, and were made strict again

| test | what the checker found | what was done |
|---|---|---|
| `TestAWideJobsRestAfterARampKeepsTheBudget` | It judged the swing from 150 s and not from 60 s, which left out the ramp's first minute with no need. | It judges from 60 s again, and its six seeds pass. Seed 48 misses with or without the curtailment, and is the open `TestAJobThatSwingsByMostOfTheBudgetKeepsIt`. |
| The lab's verdict on the cap | It is stricter with no stall, since it waits for what a user is told. But any group's stall excused any late answer: with one card of 32 stalled, a record with an answer after 23 s passed. The excuse and the new check of the grants had no test. | A stall excuses the answer only while the cut has no room for the floors and the stalled jobs' peaks. `TestAStallExcusesOnlyTheAnswerToACutThatHasNoRoomForItsPeaks` has ten falsified records, four of which the old verdict misjudged. |
| `TestAServerThatHasJustStalledIsGivenNoFeeder` | It asked for one feeder back by 19 s, after its first form had asked for three and failed. Nothing checked that the server got its part back. | It requires all four by 15 s, which follows from the wait of 10 s and one move in each second. They return by 14 s. It stays on the small site, where its planted bug shows. The starved servers of its first form took up to 29 s to give four back, and no test bounds that. |
| `TestACutIsOnTimeBesideWorkingGangsInANarrowCorridor` | It allows 2 s and not 4, but its trigger is easier: periods of 2 to 4 s, and not 2 to 10 s. | The old site is back with 2 s, as `TestACutIsOnTimeBesideSlowGangsInANarrowCorridor`. The checker also gave the old periods to six of the new variants. **One run of 24 took 3.05 s**, on a site with no corridor, and that was not traced. |
| `TestASealedSiteConfirmsACutBesideAStallOnlyOnceTheCardsAreTested` | Its two deaf cases had required a wrong answer, so the change was accepted. But a confirmation between 95 and 100 s would have passed. | They forbid one until the run ends at 100 s. |
| `TestKubernetesGrowthWaitsForItsWattsAndCanBePreempted` | It had come to check only that the grown Job was suspended, and not that the urgent one ran. | It requires again that the urgent Job's four pods run, and none of the other's. |

The new rule for a stall was compared with the product in 64 runs of 32 cards, with 1 to 16 of them stalled, sealed and not. Wherever the peaks fitted, even by 400 W, the answer came within 1.8 s. In the four runs where they did not, it waited for the stall's end.

## They demand less, and stay so

| test | what changed | verdict |
|---|---|---|
| `TestAGrowthThatIsTooLargeGivesUpItsQuotaUntilItsWholeJobFits` | Its fix caused a worse bug and was undone. It is now the expected failure `TestAGrowthThatIsTooLargeLeavesTheQuotaOfWhatItAddsToOthers`, and the test on a real Kueue lets the small Job wait. | **Weaker: a reopened bug**, with its row. It would take any patch of the conditions for a mend, even an eviction. |
| `checkDraw`, in every search | A standing node may burn ballast for up to 2.5 s after its last answered ask, and not 0.5 s after its lease. | **Wider, and accepted.** Such nodes have no lease, and no cap rests on this check. The checker saw no need for the last half second in 20 trials. |
| `TestAPageOfACancellationCostsNoMoreWhenMoreJobsAreLeft` | It counts only the matches that a page makes. | As strict for its bug, and accepted. A linear cost in the applier would pass. |
| `TestARestartOfEveryDaemonKeepsAGridsLimit`, `TestNodesThatAreCutOffInARampKeepAGridsLimit`, `TestAgentsThatRestartInAGiantsClimbKeepAGridsLimit`, `TestAgentsThatDieInARampKeepAGridsLimit` | They are now ordinary. The first three run 6, 6 and 8 seeds, where they searched 20, 20 and 60. | Accepted. The checker ran the other seeds, and all passed. |
| `TestAFrozenSensorWithNoNoiseEndsNoJobThatHasNoBallast` | It is now ordinary. Its cards gained counts of energy that go on when a sensor breaks. | Accepted. The plant is kinder, but a missing count ends no job either. |
| The live testbed's start and outages | No feeder starts in the first 2 s, the queue to the plant is longer, and an outage counts from the first unanswered call. | A slightly easier start, and accepted. No verdict changed. |
| The planted bug `restarting-giant-loses-its-ballast` | A second test may catch it. | Accepted. The fault is the same. |

## Their set-up or their mechanism changed

| test | what changed | verdict |
|---|---|---|
| `TestTheBillsAddUpToTheSitesMeter` | Its idle draw leaves out the last row's ballast. | Accepted, since the old baseline was wrong. On that seed the new code burns 15% more ballast, which was not traced. Fourteen other seeds burn the same. |
| `TestABillBesideBallastIsMarkedAsAnEstimate` | The site rises under a wide budget before it gets its narrow one. | Accepted. It restores the state that the test is about, with the same limits. |
| `TestFailedSensorsRecountFewFeedersOfAStandingSite` | Sensors break again until a share has risen. | As strict. The same bound covers more rounds. |
| `TestACancellationTakesAJobBeforeThoseThatItWaitsFor` | It asserts that no named job starts, and not the order that served that. | As strict. |
| `TestAJobWhoseGrowthIsAsideGivesWayToAnUrgentWorkload` | That state is gone. Its successor is `TestAJobWhoseGrowthIsTooLargeGivesWayToAnUrgentWorkload`. | As strict in what its rig can show. |
| `TestNoSignInEndsTheHoldsOfARestore` | It sets the provider again after the restore. | As strict. |
| `TestASubmissionWithATimeOfDayCanBeRepeatedAfterThatTime` | It moved to the API, and `TestARepeatedTimeOfDayNamesWhatItMeantBefore` has the command line's half. | As strict in each half. Neither covers the line that joins them. |
| `TestAStandingSiteRisesByMostOfItsBudgetInItsFirstMinute` | Its site has racks. | As strict. It passes with none too. |
| `TestEveryCommandLeavesAnEventOrSaysWhyNot` | It exempts the new `Unread`, which changes no state. | As strict. |
| `planBesideAWaitingJob`, `TestANewAgentLeavesItsGuardOnlyTheFloorsBesideADeafCard`, `newScaledSite`, `benchFailures` | A fixture or a signature changed, or a helper moved. | As strict. |
| The planted bugs `corridor-unknown-range-opens`, `heartbeat-is-never-repeated`, `strained-standby`, `store-low-meter-sets-the-cap` and `paced-gang-is-never-seen` | Their patterns follow rewritten lines. | As strict. The checker did not plant them. |

## Expected failures that became ordinary, with the same triggers and bounds

- `TestACommandCostsNoMoreBesideJobsWithManyDependencies`, which says nothing of what a `Ripen` command costs
- `TestANodeCostsNoMoreMemoryAfterARestore`
- `TestStandingNodesKeepTheirLeasesWhenAnAllocatorDiesAfterStalls`
- `TestNodesGoOnStandingAfterACutAndTheEndOfSomeJobs`
- `TestNodesThatReachNoAllocatorLoseNoLeaseOnAnySeed`
- `TestACutBesideSilentNodesIsPromptOnEverySeed`
- `TestACutIsNotTakenForAStall`
- `TestANewAgentOfAnIdleNodeLendsItsFloorOnlyOnceItDrawsAsAnIdleOne`

## They became stricter

| test | how |
|---|---|
| `TestTheGiantStartsAgainThoughItsLeaderDiesMeanwhile` | It allows 19 s, and not 39 s. |
| `TestAGiantThatHasLostItsPlaceInTheCorridorStartsAgain` | It allows 2.5 s, and not 255 s. Its curtailment now lasts, and the old trigger stays in the next test. |
| `TestACurtailmentThatIsOverSlowsNoRestart`, `TestACurtailmentThatIsOverIsNoOutage` | They are ordinary, with more checks. |
| `TestAGiantsLastRanksStartSoonAfterItsFirst` | It allows 1.5 s from the submission, and not 5 s from the first rank. |
| `TestAStandingSitesDrawIsDatedWhenItWasDrawn` | It is ordinary, and adds a second cut and the status. |
| `TestASealedSitesNewcomerDoesNotWaitBesideAProtectedJob`, `TestASealedSitesNewcomerDoesNotWaitBesideAJobAtItsFloor` | They are ordinary, and check the swing. |
| `TestAStoreWhoseMeterReadsALittleLowRechargesUnderTheCap`, and the sealed site's | Each has twelve cases. None has a cut or a failed sensor, with which the feed still passed the cap. `TestALowMeterKeepsACut` and `TestALowMeterKeepsTheCapBesideAFailedSensor` came with the fix of that. |
| `TestARaisedQuotaGivesItsJobsBackOverSeveralRounds` | One round returns at most 5,000 jobs, and all must return. |
| `TestATransferOnAUnixSocketIsWork` | It runs a real task, and its old body stays open. It skips where BPF is refused, so CI may never run it. |
| `TestAnInterruptGetsPastAFileThatDashRuns`, `TestAGroupThatWasRemovedSinceTheBackupHasNoRightsAfterARestore` | They are ordinary, with more cases. |
| `TestStoreSearch`, `searchSmoothing`, `TestALowerCapDoesNotWaitForTheLastWatts`, `TestHangsThatWereMisjudged` | They have more faults, one more check, 1.15 s for 2 s, and one more seed. |
| The models `standing.pml` and `witnesses.pml` | Each has one more step, and no invariant went. The second does not model a word that is dated too early. |

## Changes that neither checker judged

These verdicts are the third engineer's, who had not written the changes.

| test | what changed | verdict |
|---|---|---|
| `TestAShellWhoseDisownedWorkFinishesIsDoneOnceItIsIdle` | Its work now writes to a file and not to the session, and lasts 5 s and not 7 s. | **Weaker.** Work that keeps a lost session as its output now counts as cut short, since its next write would fail. The old form's work wrote nothing more and finished, and now fails with 129. That trigger is back as the expected failure `TestDisownedWorkThatNeverWritesToItsLostSessionIsDone`, with its row. |
| `TestDisownedWorkThatHandlesAHangUpIsSeenToBeSpared` | It follows a function's new name, and is still expected to fail. | As strict. |
| `TestATrapKeepsASignalFromTheProgramsThatItMayTellItself`, `TestOnlyAScriptsCommandsCanSetATrap` | They have more cases. | Stricter. |
| `TestAnInterruptSparesAStepBeneathTrapsOnItAndOnExit` | It is now ordinary, with the same script. | Stricter. What its fix costs is the open `TestAnInterruptGetsPastATrapThatOnlyExits`. |
| `TestStandInCardsKeepTheirAllocationThroughAnOutageAndRestartsOfTheAgent` | It adds a late `splay floor`. | Stricter. |
| `TestASmallCutInAnOutageKeepsAGridsLimitAsTheNodesReturn`, `highestFeedByALowMeter` | Their set-ups moved into helpers. | As strict. |
| `lullNode` | It can draw in bursts, and by default does not. | As strict. |
| The planted bug `new-leader-floors-a-feeder` | It takes out both halves of a condition, where it took out the first. | **Easier to catch, and accepted.** With only the first half out, its test now passes. So no planted bug shows that the first half is needed. |
| The planted bugs `unstartable-refused-in-an-outage` and `returning-nodes-floor-a-feeder`, and `checkPool` | They follow rewritten lines. | As strict. |
| The pure packages of `test/layers` | They include the new `internal/base/prefetch`. | Accepted. The same rules now hold for it. |

A fourth engineer (a model), who had not written it, read one later change. The Job of `TestKubernetesGrowthWaitsForItsWattsAndCanBePreempted` has a grace period of 1 s, since the stand-in kubelet now waits that out. No assertion changed, so it is as strict.

# The tests that the changes since 0.4.0 eased

A test that needs a wider limit, an easier load or deleting is a regression until somebody who did not change it shows otherwise. Eight independent testers (models) read the changed and deleted tests, and judged most by reading alone. These are the ones that they called eased. They found the others that they read as strict, or stricter.

| test | verdict | reason |
|---|---|---|
| The `StepDown` part of `TestNoChangeThatIsHeldUpUndoesItsOpposite` | eased and warranted | A call with no ticket must now move the lead, which is no more than any election does, and a late copy with a ticket must still be refused. |
| `TestOnlyAFreshAndWholeReportOpensTheReserve` | eased and warranted | It brings the source back with the last answer's stamp, since the Go client's reading within a round trip of a loss may now rightly be passed over, though the former line still passed five runs of five. |
| `TestAJobThatFailsEveryPrologIsHeldAndLeavesMostNodesOpen` | eased and warranted | The hold now comes at the 1,440th failure and not the sixth, since the early hold was the bug; it still checks the exact attempt, the nodes set aside, and a snapshot at both ends. |
| The end-to-end tests' settings for mock cards and adopting nodes | eased and warranted | They now name `run_without: [cgroup]` so as to run without root; no assertion changed, and unit tests cover the new refusal. |
| `TestTheNeighboursSlicesLeaveRoomForFailedAccelerators` | eased and warranted | It no longer demands that a recovery during a confirmation gives the watts back at once, which was what let a flapping card hold up cuts; its figures stand, and the wait is on the safe side. |
| `TestEveryOptionThatTheLastReleaseLacksWaitsForTheUpgrade` (deleted, and since put back) | eased without warrant | Its list was out of date, but it also walked every field of a job and failed on a new one that an old controller would pass over; it could have been moved on to 18f9e967. |
| `TestTheBudgetDoesNotShrinkWhileBallastHoldsAFall`, now `TestTheStatusShowsAHeldFallWithinItsBudgetAcrossAnElection` | eased and warranted | It no longer demands that the ballast is out in six minutes, which broke the promise, and it now holds the swing to the smaller budget. |
| `TestBallastGoesOutInMinutesWhenOneSmallJobIsLeftAndNoneWaits`, now `TestBallastComesDownByTheBudgetOfOneSmallJob` | eased and warranted | Beside a job that swings, the ballast need fall by only 900 W in five minutes and not go out, since going out broke the promise, which the test now checks. |
| `TestARaisedCapThatHeldJobsDownIsUsedAtOnce`, now `...IsUsedInTheEnd` | eased and warranted | The same goodput is due minutes later, since the quick rise broke the promise, which the test now checks. |
| `TestTheStatusGivesTheWholeRiseToARaisedCap` | eased and warranted | The rise need be only half a budget and not 50 kW, for the same reason, and no allowance is permitted now. |
| The last step of `TestTheSiteSaysWhatHoldsItsPowerDown` | eased and warranted | A raised cap is no longer power that returns, so the step demands the opposite; no test of the API now demands that `cap_raised` is ever set. |
| `TestTheStatusAllowsForWhatEndedJobsDrew` | eased and warranted | The status may now be over its bound, but only in the seconds when the true draw has broken the promise, and then it must be. |
| `TestNothingIsBurntForAJobThatWaitsForTheWholeSite` and `TestJobsThatWaitForTheirUsersQuotaDoNotContend`, both renamed | eased and warranted | Two expected failures now assert the burning that they used to report, which the promise requires; nothing was mended, and their known issues became a stated cost. |
| `stillBreaksOnSomeSeed` | eased and warranted | An open bug may take 200 seeds to show and not 30, and each seed that is tried must still keep the other promises. |
| `TestACallThatAFrozenControllerFindsIsAsOldAsTheFreeze` (deleted) | eased and warranted | The guess at a call's age that it tested gave way to tickets, and `TestNoChangeThatIsHeldUpUndoesItsOpposite` covers late calls. |
| `TestANodeThatWasRevokedBeforeABackupHoldsNoJob`, now `...HoldsJobsUntilItCallsOrIsRemoved` | eased and warranted | The start that it demanded could run a job twice; the job must now wait, and must start after either word. |
| `TestStandInCardsAreFlooredWhenAgentAndGuardDieTogether` | eased and warranted | Limits may be 200 to 229 W and not just 229, since the supervisor now lowers them further; the upper bound stands, and the backstop's log must still show 229. |
| `TestUpgradeOfThreeWithALinkCut` | eased and warranted | It no longer expects `swing seal off` to be refused, since 18f9e967 has it, though no newer request took its place there. |
| `TestAControllerThatHasJustWokenNeitherTrustsADiskNorStepsDown` (deleted) | eased and warranted | The guess at a delayed call gave way to tickets, and `TestNoChangeThatIsHeldUpUndoesItsOpposite` covers both calls. |
| `TestAGRPCClientMayConnectLongBeforeItsFirstCall` | eased and warranted | It now draws a ticket, since plain cuts are refused. |
| `TestAPlainCallThatTheNetworkHoldsUpUndoesNothing` | eased and warranted | The repeat now needs the refusal's ticket, and the late cut must still leave the cap alone. |
| The test that every message goes in packets under 1,400 bytes | eased and warranted | A pong no longer has both a book and a revision, which is never sent. |
| Three planted bugs (deleted) | eased and warranted | The code that they changed is gone, and their tests remain. |
| `TestAWorkloadThatNoOneFeederCanPowerStarts` | eased without warrant | A check that passed at 18f9e967 is now an expected failure, since a workload that fits only across feeders never starts without an affinity or a topology; that is an open regression, though a known issue states it. |
| `TestAGangWithNoNodesWaitsUntilTheRacksCouldPowerIt` | eased without warrant | Its gangs can now be steered to a rack, and the first runs before the second asks; its former load is the expected failure `TestGangsThatCannotBeSteeredStartIfTheRacksTogetherCouldPowerThem`, which is the same open regression. |
| `TestALateMeterFreesTheOtherLoadsWattsAndLocksNoJobs` | eased and warranted | Its wiring now states `other_least`, since freeing watts unasked overdrew the limit when the load returned; its assertions stand, and a new test covers the default. |
| `TestAJobThatIsKilledOrShedEarlyByItsNodesIsQueuedAgain` | eased and warranted | A task that ends 15 s early must now be reported as stopped and not as failed, since taking any early kill for shedding ran again a job that the kernel had killed. |
| The unsealed control of `TestASealedSiteKeepsAGridsLimits` | eased and warranted | Feedback alone must now break a limit of 9 kW and not 19 kW, which only shows that the verdict can find a breach; the sealed site must still keep 19 kW, and one with no ballast must still break it. |
| One case of `TestBallastThatHoldsAFallKeepsTheThreeUThatIsLeft` (deleted) | eased and warranted | It was an expected failure, and `TestTheDipOfTheLastLargeJobsEndKeepsTheSwing` demands the promise of the same scenario, by a verdict that no longer excuses it. |
| `TestEventsThatWaitForAMajorityOutlastARestart`, `TestTrustInTheOneDiskThatIsLeftEndsTheWaitOfAnEmptyOne` and `TestAnOperatorsOwnTokenTrustsNoEmptyDiskAndIsToldWhichDoes` | eased and warranted | They now trust the disk with a token from `splay recover-token`, since a silent controller may hold an ordinary token's revocation; the recovery that they demand is the same. |
| The six end-to-end tests of a restore that use `ordersUnconfirmed` | eased and warranted | `cap set` may now exit with any code and not just 0, since no cap is in force beside machines that are unaccounted for; it must say that the cap is ordered, and not that it is in force. |
| Three cases of `TestEachCheckCanFailAndEachExcuseHolds` (deleted) | eased and warranted | They bounded excuses that no longer apply to their loads, and milder cases must now be breaches, though no case here now bounds the excuse that is left for a site that empties. |
| `TestANodeThatCallsOnlyAControllerWhichIsCutOffIsNotRemoved` (its check has since been put back) | eased without warrant | A 3 s timeout was too tight for calls that listen for 2.5 s, but this fault test's refusal now bypasses the product's client and drops the `!client.Unknown` check, which hides a likely fault (read, not run): the client retries the refusal until its timeout and gives the last attempt only 1.5 s of grace, so it can report that a refused removal may have taken effect. |
| `TestASchedulerMayOfferTensOfThousandsOfGangs` | eased and warranted | The timeout goes from the harness's 3 s to the product's default of 15 s in a test of size that injects no fault; the same 25,000 gangs must still pass through a follower, within the product's unchanged deadline for each forward. |
| `TestAUserWhoseJobsFailEveryEpilogWaitsAndOthersDoNot` | eased and warranted | It waits the documented 30 s and not 16 s, which a new test pins. |
| `TestANewcomerDoesNotHastenASealedSitesRamp` and `TestASealedRackMakesRoomForAListedNodeWithinItsBudget` | eased without warrant | They rightly became expected failures when their fix was undone, but lost their variants and their checks of the caps. |
| `TestASmallCutTakesOnlyItsOwnWattsWhileANewcomerWaits` (deleted, and since put back) | eased without warrant | Its bug is open again, so it should be an expected failure. |

Earlier testers had judged the first of the fixes too, but their written verdicts were lost. They had called three tests of the swing eased. Two of those have their strict forms back, and the third is `TestTheStatusAllowsForWhatEndedJobsDrew`. They had also called three tests of the connectors eased, so those were all read again.

[Five eased tests](bugs/five-eased-tests.md) covers those that were eased before 18f9e967.

## The second group of fixes

Six independent testers (models) judged the tests that changed after 35a30e8c, by reading. All that are not named here were as strict or stricter.

| test | verdict | reason |
|---|---|---|
| `TestACutWaitsUntilAcceleratorsAreSeenToObeyIt` | eased without warrant, and since made good | Its gangs became single accelerators when it failed. The gangs are back in `TestACutBesideStalledGangsWithDeafCardsIsInForceOnlyIfItHolds`, which shows that the cut did hold. Nobody else has judged that test. |
| The verdict's excuse for a job that waits for a corridor's width | eased, and only partly warranted | It also excuses a job that could not start on an empty site, and is never refused. This still stands. |
| The search's exemption of an enrolment over a restored record | eased, and only partly warranted | It also exempts a truly new enrolment after that record's removal. This still stands. |
| `TestAnOperatorIsAskedForTheMachinesUnlessAWiringListsThem` (deleted, and since put back) | only partly warranted | Its rule kept people out of the gap that scripts still have. |
| `TestOneDeadNodeDoesNotKeepAJobOffAnIdleSite` and `TestACardThatFailedAtItsFloorIsReportedSoAfterItsGuardHasGone` (inverted) | eased and warranted | Both asked for unsafe starts. Their rows were reclassified as waits, and not mended. |
| `TestEveryJobThatIsTakenStartsOnAnEmptySite`, `TestAJobThatStartsBesideASilentNodeHasTheLeastLevel` and `TestASealedSitesSharesLeaveTheLeastLevelBesideASilentNode` | eased and warranted | They asserted starts beside peaks that nothing covers. |
| `TestAnotherSchedulersReservationsGoByWhatJobsDraw` (inverted), and the tests of `tightSite` | eased and warranted | They asserted borrowing that cannot be recalled. |
| `TestNodesThatLostPowerAreFilledAgainWithinHalfAMinute` (replaced) | eased and warranted | Half a minute contradicts 3 U, but the new bound on progress is weak. |
| `TestARestoreKeepsAGridsLimit` | eased and warranted | It waits for the corridor, before which nothing is promised. |
| `TestATaskOverItsProcessorsIsSlowedWithoutCgroups`, and the tests of the agent's share beside busy jobs | eased and warranted | They take a mean and leave out other load, and an unrestrained task still fails them. |
| `TestAJobOfABackupWaitsOnlyForTheTaskOfADisownedNode` | eased and warranted | A revoked node now needs `--force`. |
| `TestAnOverloadSlowsOneFeederAtATimeAndLetsThemGoAgain` | eased and warranted | The early release was the bug. |
| The checks of `cap_raised`, and those of running beside 064e19d (deleted) | eased and warranted | They went with their mechanisms. |

The same testers found that four entries had left the known issues without being shown mended. The full live run and the overdraw of 964 W are back. The follower's 13 s was reproduced and put down to TCP, and the flood of dashboards was not run again.

## The third group of fixes

Two independent testers (models) judged these after c311bf92, by reading alone.

| test | verdict | reason |
|---|---|---|
| `TestSlurmsSmallJobsDoNotStarveALargeOne` | stricter at the gate and eased before it; provisional | The old count is plausibly wrong, since it included Slurm's backfill. The new one subtracts placements and not starts, and no bug was planted to try it. |
| `TestEveryCommandLeavesAnEventOrSaysWhyNot` | eased and warranted | It exempts a field that only accompanies a cancellation. |
| `TestATaskThatPausesBetweenItsFilesIsSeenFillingItsHome` | not settled | It lost the case that spares a task which only logs. Its author says that `TestATaskThatWritesLittleToItsHomeIsSparedWhenAnotherFillsIt` covers that. |
| The verdict's excuse for a corridor's width | eased and warranted | An endless wait is now a breach, but a wrong refusal between 85% and 100% of the width would pass. |

## The last group of fixes

Eight more independent testers (models) judged the tests that changed after c311bf92, and some older ones that had no verdict. These are the ones that they called eased, or that were unsettled. They found the rest as strict or stricter.

| test | verdict | reason |
|---|---|---|
| `TestSlurmsSmallJobsDoNotStarveALargeOne` | eased and warranted | It caught planted bugs that kept no watts, or kept them 5 s late. It now misses a gate that never makes way, which three unit tests catch. |
| `TestATaskThatPausesBetweenItsFilesIsSeenFillingItsHome` | warranted by one tester, and in part not by another | It has a minute where it had two watches, and that stands. Its lost case is back as `TestATaskThatHasAllButStoppedGrowingItsHomeIsSpared`. |
| `TestARaisedCapThatHeldJobsDownIsUsedAtOnce`, now of 370 s | eased and warranted | To use a raised cap at once broke promise 4. |
| `TestATaskRunsWithoutALimitThatCannotBeKeptAndIsToldSo` | as strict | It was only renamed. |
| `TestAnOperatorsDay`, from 0.5% to 0.7% | as strict | It matches a message, whose old figure was wrong. |
| The exemptions for enrolments in `TestLimitSearch` | stricter | Both are gone. |
| `TestStandInCardsAreFlooredWhenAllOfANodesProcessesFreezeTogether` | as strict where tracing is allowed, and eased and warranted elsewhere | It holds the backstop by tracing it, or the new timer would hide the supervisors' path. |
| `TestBallastBurnsOnACardWhoseJobHasFilledItsMemory` | eased and warranted | It is an expected failure again, since its fix was undone. |
| `TestAStopReachesAChildThatIsForkedWithSignalsBlocked` | eased and warranted | Its shell spins where it slept, as one in the real race does. |
| The searches for a seed that breaks the swing, which became fixed seeds | stricter | Each must now hold, and those that were tried held on 8 to 30 other seeds. The old search of `TestASlowSweepOnManySmallFeedersKeepsTheSwing` went up to seed 200, and only 30 were run. |

## The changes since 0.5.0

Independent testers (models) judged these, most of them by reading alone.

| Test | Verdict | Reason |
|---|---|---|
| `TestAnOperatorRotatesTheKey`, as CI runs it | Eased without warrant, and since restored | CI had come to pass `-hitless` to both builds, and with that flag the test leaves out its last third. |
| Promise 3, "as far as to an equal share" | Eased further than warranted, and since restored | The cap forces a job lower only while nodes give way, so the bound is back for every other case. |
| Promise 1, "as far as the loans cover that" | Eased, and since restored | The condition for many silent nodes had been dropped and the gaps were hidden. Both are stated again. |
| `TestWiredSearch` (`checkWiring`) | Eased and warranted, but for one check that is since restored | The manual of 0.5.0 already keeps nothing for a second loss, and the excuse covers only a down source and its bus. The check of their allocations with all sound had been skipped too, and is back. |
| Promise 3, on the starts of Slurm and Kueue | Eased and warranted | A known issue became a stated exception. The behaviour is narrower than in 0.5.0, and no wait could keep that cap. |
| The stated limit on protected jobs beside a silent node | Eased and warranted | Its proof supports it, and it now says that caps do this too. Only the case of a rack was run. |
| `TestNodesGiveUpTheirAllocationsForASilentPeakThatNoLoansCover`, the check after the node returns | Eased and warranted | This check is new, and went from a mean of 10 s to one of 30 s. By its author's figures, a probe moves the shorter mean even with no fault. |
| `TestBallastStandsForAMinuteAfterTheLastJobAndThenComesDown` (was `TestBallastGoesOutAMinuteAfterTheLastJob`) | Eased and warranted | It allows 130 s in place of 65 s for the descent that was asked for, and gains a bound on the fall in any second. |
| `TestAJobThatComesAsBallastGoesOutKeepsTheSwing` | Eased and warranted | The job may now wait for the descent. The ballast's last move still bounds the wait, and under 10 kW may be left. |
| `TestBallastComesDownByTheBudgetOfOneSmallJob` | Eased and warranted | The steady case gets 120 s more for the descent, and the other case is unchanged. |
| `idleWithQueue`, in the verdict on a run | Eased and warranted | Jobs may now wait for a descent. The excuse needs the default budget, falling ballast and no swinging job, and the rule against a standstill of 25 minutes still applies. |
| `TestVerify` in `auth` | Eased and warranted | Expiry moved to the API, where it is tested at every controller for both kinds of token. |
| `TestEveryCommandLeavesAnEventOrSaysWhyNot`, for `SpareDarkLimits` | Eased and warranted | The report of the source has the event, and sparing is nobody's order. |
| `TestANodeFindsAnEncodingInWhichItIsHeard`, `TestTheLastReleasesMessagesAreReadAndWrittenAsItDoes`, `TestTheLastReleasesFaultsArePassedOver`, `TestLaterProgramsLoseNothingInTheLastReleasesEncoding`, `TestTheProbeOfTheLongestRequestFitsOneDatagram` and half of `FuzzDecode` | Deleted, and warranted | They tested the encoding of 0.3.0, which is deleted. |
| `TestChosenNodesAreClaimedBySizeIfTheControllersGiveNoIDs` | Deleted, and warranted | The controllers of 0.5.0 give ids. |
| `TestAJobThatRunsDuringAnUpgradeKeepsItsLimit` | Eased and warranted | Format 2 can now only be upgraded all at once. The 11 s that elapse and the exact minute are the same. |
| `TestNothingIsReservedUntilAnUpgradeEnds` | Deleted, and warranted | No cluster runs in a format without reservations. |
| `TestWhatCannotBeReadSaysWhy` | Eased and warranted | Some dates that were refused are now read, and an impossible one is still refused. |
| `TestApplyingTheManifestLeavesTheWebhookClosed` | Deleted, and warranted | Its bug is mended, and `TestKubernetesPodsGetTheGateThoughTheCheckRestarts` now applies the manifest with the check down and requires the refusal. |
| `TestFormerMembersThatNobodyReachesAreNoCluster` | Eased and warranted | Its demand for no leader cannot be met without wedging a cluster after a power cut. It now asserts what a user sees, and the rest is still expected to fail as a stated limit. |
| `TestTheEstimateOfALossIsRightForAJobThatMemoryBounds` | Eased and warranted | A range that holds the truth replaces a figure within 25%. Users are now shown that range and the test bounds its width, but `total_s` and the sums of usage are no more accurate than before. |
| `TestAProcessThatBlocksEverySignalDoesNotMoveATimeLimit` | Eased and warranted | SIGTERM is now on time, so the trap's old 0.8 s would fit in the grace of 1 s, and it had to become 1.5 s. The test still catches a late kill, but no longer a signal and a kill that are both a second late. The code that waited for such processes is deleted. |
| `TestAThreadInSigwaitIsKnownForOne` and the planted bug `stop-freezes-nothing` | Deleted, and warranted | They tested the stop's freeze and its helper, which are deleted. The tests of what a job sees remain, though `TestAStopReachesAJobThatKeepsMakingGroups` no longer has a planted bug. |
| `TestOneUserCannotFillTheQueue` | Eased and warranted | A call that is shed for want of processors is now repeated, since that refusal says nothing about the queue. The bounds on the user's share are unchanged. |
| `TestTheAgentIsAheadOfBusyJobsWithoutCgroups` | Eased and warranted | Without root it first waits until all 40 sessions are weighed, since the kernel limits the rate of that. The required share is the same, and so is the test under root, as in CI. |
| The conditions of CI | Eased and warranted | Package tests in real time get at most eight processors, and planted bugs and tests in virtual time get longer timeouts. No assertion changes, and a skip that is not listed now fails. |
| `.ci/upgrade` | Changed and warranted | It upgrades from 0.5.0 and no longer from the release before, since only the last release can run beside this one. |
| `TestDeadNodeSearch` | Stricter | It now judges curtailments too. |
| `TestARestoreKnowsOfAMachineThatNoOtherHeardOf` | Stricter | It was expected to fail, and now passes on real processes. |
| `TestANodeIsBlamedOnlyIfItAloneCannotReachTheAPI` | Stricter | It has three more cases. |
| `TestATaskWithManySmallFilesIsSparedWhenAnothersFillItsHome` and `TestPodsOfManySizesThatOnlyJustFitManyFeedersAreNotTooLarge` | Stricter | They were expected to fail, and now assert the right result by the same bounds. |

These were judged to be as strict as before: `TestAJobWaitsForTheBallastsDescentWheneverThatCame` (was `TestAJobWaitsForTheBallastsStepWheneverThatCame`), `TestOnlyAnEnrolTokenExpiresUnlessToldOtherwise`, `TestAFollowerDoesNotPassOffItsOwnAnswerAsTheLeaders`, `TestAGreetingGetsAnEmptyAnswerIfItIsGenuine` (in place of `TestAProbeIsNeitherServedNorRefused` and `TestAnAgentOf064e19dGetsNoLease`), `TestEveryFieldOfEveryMessageArrives`, `TestEveryKindIsEncodedAsItWasReleased`, `TestACloseEndsEveryCoverThatRestsOnItsEpoch`, `TestAFaultThatHasPassedOrIsCountedCostsNoWatts`, `TestAPongCarriesOnlyWhatChanged`, `TestUpgradeOfThreeWithALinkCut`, `TestUpgradeOfFiveWithOneDown`, the controller's `upgrade_test.go` and `cluster_test.go`, the two tests of twin loggers that were expected to fail, `TestLogsEveryAcceleratorAndMarksFailedReads`, `TestKubernetesPodsGetTheGateThoughTheCheckRestarts`, `TestNoNewMachineEnrolsWhileARestoreMayLackOthers`, `TestARestoreWithNoWiringKnowsOfASilentNewerNode`, the deleted `TestARestoreNeedsAListUnlessTheNodesAccountForEveryMachine`, `TestABackupFromAHoldHidesNoNewerMachine` and `TestAnOperatorIsAskedForTheMachinesUnlessAWiringListsThem` (the list is now always required), `TestNodesGiveUpTheirAllocationsForASilentPeakThatNoLoansCover` (its check of the cap), `TestEveryCommandLeavesAnEventOrSaysWhyNot` (for `JudgeUnstartable`), `TestASealedSitesCutWaitsForAStallOverTheFloor`, `TestForbiddenBallastGoesOutOnASiteThatWasJustUnsealed`, `TestASealedNodeWhoseAgentRestartsAfterARestoreComesDownInSteps`, `TestASecondOrderDuringAPartitionKeepsAGridsLimit`, `TestASwingBudgetAllowsForAnyFallOfTheBases`, `TestAProgramsDirectoryDoesNotHideTheShellsPython`, `TestAnUnusualUmaskIsPassedToTheJob` (was `TestAStrictUmaskIsPassedToTheJob`), `TestReadingsOfDifferentInstantsMakeNoExcursion`, `TestStaleDataAndALostConnectionAreMarked`, `TestTheTimeThatAJobLostIsNotShownAsMeasured`, `TestOnlyAFreshAndWholeReportOpensTheReserve`, `TestSimulatorCommands`, `TestTheGiantOfASmallPartStartsAgainAndNoPromiseBreaks`, `TestANodeWithNoCgroupsClaimsNoContainment`, `TestANodeIsListedWithTheContainmentThatItLacks`, `TestOnlyATaskWithManySmallFilesAnswersForTheirGrowth`, `TestATaskAnswersForSmallFilesThatItWritesUnderOneNameAndRenames`, `TestStandInCardsThatNeverLeftTheShadowGetTheirLimitsBack`, the helpers `rankScript`, `expectEnd` and `descriptorOf` and those of `restore_sealed_test.go`, the allocator's tests that now call `exposure`, the planted bugs `wiring-allocation-over-ceiling` and `raise-moved-node-is-in-force`, `monitoring/alerts_test.yml`, and the tests that only gained `--swing auto` or `--nodes`.

Three more were changed after those verdicts, and have none. `TestDeadNodeSearch` held a curtailment to its watts six seconds after it had ended, on seed 1114, and now judges each promise only for its own span, as the other searches do. `TestSlurmsJobsOnANodeWithNoModeAreReported` now leaves the mode out, where it gave `""`, which is refused. The filler of `TestOfTwoTasksWithSmallFilesOnlyTheOneThatFillsTheirHomeIsKilled`, a test that is newer than 0.5.0, now runs until it is killed.

## The changes since 0.5.0, second group

An independent checker (a model) judged these, by reading unless a run is named. The first rows are the three above and others of that time.

| Test | Verdict | Reason |
|---|---|---|
| `TestDeadNodeSearch`, the span that it judges | Eased and warranted | A curtailment promises nothing before it begins or after it ends. |
| `TestSlurmsJobsOnANodeWithNoModeAreReported` | As strict | The node still has no mode, and the assertions are the same. |
| `TestOfTwoTasksWithSmallFilesOnlyTheOneThatFillsTheirHomeIsKilled` | Eased and warranted | The kill no longer has to come within 200,000 files, but only within the rig's wait. That count was a race with the machine's speed, and nothing promises it. Who is killed and who is spared are checked as before. |
| `TestTrustIsGivenThroughTheOldMachineOfAMovedController` | As strict | It waits for the new seat itself, where it waited for a version number that a reissue can also give. |
| `TestAJobThatItsUserHoldsAfterItsEpilogsFailedIsKept` | Stricter | It was expected to fail. Its hold now says that it is by hand, which is the mend. |
| The set-up in the end-to-end `restore_sealed_test.go` | Eased and warranted | The tests wait until the node would keep its watts. One that is stopped in its agent's first 1.84 s falls to its floor before any restore, and these tests no longer reach that case. One of them gains a check of the draw on both sides of the restart. |
| `TestAJobThatRunsDuringAnUpgradeKeepsItsLimit`, from 5 to 11 s | As strict | This is the change that has a verdict above. The wait is for the upgrade, and the job must still stop at exactly a minute. |
| `testSite(1)` to `testSite(4)`, in the controller's `reserve_test.go` | No change | The lines are of two tests: `TestNothingIsReservedUntilAnUpgradeEnds`, whose deletion has a verdict above, and a new one. |
| `TestASecondOrderDuringAPartitionKeepsAGridsLimit`, from 88 to 80 s | Stricter | The 80 s belong to a new test. The order at 88 s is still a case, must now keep the limit, and is judged over 108 s and not 5 s. |
| `TestSlurmsThousandJobsStartInOrderWithinTheCap` | Eased and warranted | The same second now applies to the gates' ends and not to the scripts' starts, so it leaves out Slurm's launch, which splay cannot order. It gains the exact order of the verdicts and a count of the gates, and the checks of the cap stand. That Slurm caused the one failure is likely, but [not proved](flaky-tests.md#a-test-that-timed-slurm). |
| `TestOneFastClockSkipsNoCurtailmentThatIsStillToCome` and `TestACurtailmentThatEndedInAPowerCutStaysOver` | Stricter | Their nodes are 35 s late and not 10 s, so that they still fail. The former trigger must now pass, in `TestALoneControllerWaitsForNodesThatAreLateToTellTheTime`. Both bugs are narrower, and neither is mended. |
| `TestAJobDoesNotBeginBeforeItsDateUnderAFastSiteClock` | Stricter | It was expected to fail. The date is a minute away and not an hour, so that the test can see the job wait and then start. |
| `TestImagesThatChangeTheirMembershipAreStillFoundOut` | Stricter, with its companion | It was expected to fail. It now compares the counts itself and calls `Refute`, so alone it does not show that the product compares them. `TestANodeStopsImagesThatChangedTheirMembershipBeforeItCalled` shows that, on real processes. |
| `TestTheRelayBurnsLessThanAStandingCorridor` and `TestTwinGiantsAreMovedOutOfStep`, now `TestTwoGiantsBurnOnlyWhatTheCorridorsWidthLeaves` and `TestTwinGiantsInStepBurnNoMoreThanAnyTwo` | Eased and warranted | The ballast may be 12.6% and not 8.5% or 7%, and the goodput 0.945 and not 0.950 or 0.952. That is a real loss in simulation, and the known price of deleting the relay and the loans. The loads are the same, and the new limits are tight: a run gave 12.35% and 12.26%, goodputs of 0.9465 and 0.9463, and swings of 0.23 U. |
| `TestNoProposerOrFaultCanPassABound` | Eased and warranted | It no longer draws or demands loans, which are gone. Its checks of the bounds and the ranges stand, and so do its other two demands on the seeds. |
| `TestABorrowerPromisesNothingBeyondItsLease`, `TestAGuardUnwindsALoanWithNoAgent` and the seven planted bugs `corridor-loan-*` | Deleted, and warranted | Their code is deleted. The three tests of twin giants that were named for loans keep their faults and their assertions under new names. |
| `TestFieldsThatHaveNoEffectAreNamed` | Deleted, and warranted | Both fields now reach the job, and the function that named them is gone. |
| `TestARemovedWitnessCountsOnlyFromItsRemoval` | Deleted, and warranted | A removed witness now never counts as refusing, which is safer, and `TestARemovedWitnessIsNotTakenToRefuse` demands that. |
| `TestAUsersDay` | As strict | The same values are due with `--show-env`, and must be hidden without it. |
| `checkAdmissions`, in the fault searches | Eased and warranted | Promise 3 itself is weaker: under a cap that a cut has left short, a start need only leave the shortage no deeper, and the manual says so. The check works that out for itself, and it can still fail: with 1 kW added to every baseline, `TestSearch` failed on seeds 1368 and 1716. One hole had no warrant: when a preemption and the urgent job's start came between the same two looks, the allowance included that start, so the check could not fail. The checker's own mend closed it, by counting the later needs only while the job is queued. No planted bug raises a baseline. |
| `TestDeadNodeSearch`, its allowances | Stricter | Half a second for any gap became half a second after a cut, and racks on several feeders are now judged. What is left is needed: without it 4 trials of 250 failed, by up to 700 W. That gap is a known issue. |
| `TestSearchForALimitThatAFewDeadNodesPass` and `TestSealedSearch` | Stricter | The first allows no time after the leader's death unless the site is paced, and draws more layouts. The second must see lent room. |
| `TestAJobThatGrowsAsItsSensorsFailKeepsTheLeastLevel` | Stricter | It was expected to fail. It now checks the lenders' limits, which are what is promised, and not whether the borrower has stopped. |
| The three tests of `giveway_gaps_test.go`, `TestACutWaitsForDeafCardsThatStallAtTheirNewLimits`, `TestAJobThatCrashesKeepsItsNodesFromTheQueue`, `TestOneSmallJobDoesNotSlowALargeOneThatSwingsWidely`, `TestTheGiantStartsAgainWithoutItsDeadNode`, `TestAReportSaysWhenADeadControllerMayHaveTheOnlyHistory` and `TestACurtailmentThatHeldAcrossAStepOfTheClockIsListedOnce` | Stricter | They were expected to fail, and now assert the right result, with the same triggers or more. |
| `TestASeedReplaysWhateverTheWorkers` and `TestACurtailmentLastsAsOrderedWhateverTheClocksSayAtARestart` | Stricter | Each gains a check. |

These are as strict as before: the tests of usage, of the stored fields and of released directories, the lists of calls, commands, roles and readers of the wall clock, `TestBadWorkIsRefused`, `TestEveryOptionThatTheLastReleaseLacksWaitsForTheUpgrade`, the agent's `works_test.go`, the storms of `consensus`, the rigs of `admit` and `runner`, and the planted bugs that followed their code. No existing test of `level`, `ramp` or `shed` changed. The test of a trainer behind a wrapper, and the searches' rule for a job that consents to run again, were left to other testers.

An independent tester (a model) judged those that sign-in and the late signal changed.

| test | verdict | reason |
|---|---|---|
| `TestATrainerThatCannotBeTracedGetsTheSignalThatItsWrapperKeeps` and `TestATrainerGetsTheSignalThatALauncherOfItsOwnExecutableIgnores` | Stricter | They were expected to fail, and must now pass with the same triggers. They wait a minute and not 4 s, which a grace of an hour still tells from a late signal. The first claimed to see a second signal, but [its debugger dropped that](bugs/sessions-and-sign-ins-under-a-tester.md). The tester mended the debugger, and it still passes. |
| `TestEachRoleMayMakeOnlyItsOwnCalls` | As strict | Callers with no token gain only the three calls of a sign-in, and `SignOut` needs a token. Every older call keeps its roles. |
| `TestEveryChangingCallLeavesItsEventOnce`, and the lists in `order_test.go` | As strict | `SetProvider` gains a check in each. `FinishSignIn` and `SignOut` are exempt, and each left one event on real processes. Neither can undo a later change. |

Other independent checkers (models) judged these.

| test | verdict | reason |
|---|---|---|
| `TestWhoGetsTheWatts` | Stricter | A priority of 10 now gives what 1 gave, so that case keeps its watts and its tolerance. A new case tells a priority of 1 from none. |
| `TestARemovedWitnessIsNotTakenToRefuse`, in place of `TestARemovedWitnessCountsOnlyFromItsRemoval` | Stricter | The old test asserted the rule that let two attempts run at once. |
| The check of records, in a live run on several machines | Eased and warranted | Its limit is the same, and it still catches lost, doubled or invented work. But a gang now counts by the mean of its plants, so it no longer catches two plants that disagree on one gang's progress. |
| The fault searches' rule that a finished job never runs again | Eased and warranted | A job that consents may run again if it has lost a node, which could not report that it had finished. Overlaps still fail. The exemption is wider than it need be, and 1,050 trials never used it. |
| `TestATrainerGetsOneSignalFromAWrapperThatHidesWhatItDoes` | Eased and warranted | Its grace went from 3 s to an hour, which a new case needs, and it must now pass. It no longer shows that the signal comes promptly. That can take 2.5 s. |

An independent reader (a model) judged the existing tests that seven more commits changed, by reading unless a run is named. 6147e37d and efba4552 changed no test.

| test | verdict | reason |
|---|---|---|
| `TestOneFastClockSkipsNoCurtailmentThatIsStillToCome` (79840f79) | Stricter | It was expected to fail. It keeps its trigger, adds a reboot, and asserts the right result. |
| The six tests of `wallclock_test.go` that use `restartWith` (79840f79) | As strict | They now switch the machine off, which loses the boot clock as a kill used to. No assertion changed, and all six also passed when run with the former kill. |
| `TestALoneControllerWaitsForNodesThatAreLateToTellTheTime` and `TestACurtailmentThatEndedInAPowerCutStaysOver` (79840f79) | As strict | They too switch the machine off. With the wait of 30 s taken out, the first still failed, though only by its second check, since the late step now mends the other case. |
| The planted bug `clock-seeded-by-one-machine` (79840f79) | As strict | It disables the same branch, which is now a case of a switch. |
| `TestBenchMeasuresJobsThatFailAcrossMachines` (538186df) | As strict | Its body moved to a function that a new test shares, with the same command and checks. |
| `BenchmarkFloodsOfEvents` (0c0eba6a) | As strict | It lists the same nodes by another call. |
| `TestAWrongImageOrMountIsRefused` (78bc0558) | As strict | It has the same six cases, in a fixed order. |
| `TestAGangRestartsUnderACapThatWasCutWhileItRan` (97e0659a) | Eased and warranted | It is expected to fail again, exactly as before 181af827, and has its row in the known issues. The mend was withdrawn because it failed the check of promise 3, and that check was rightly left alone. Users lose the restart. |
| `TestGangsThatFailTogetherAllRestartUnderACapThatWasCut` (deleted in 97e0659a) | Eased and warranted | It came with the withdrawn mend, and is a case of the same open bug. But no test keeps its trigger, so the next mend should bring it back. |

Another independent tester (a model) judged the tests that changed with the replacement of witnesses, the peek and the second slow logger.

| test | verdict | reason |
|---|---|---|
| `TestSlowLogsOfAJobsManyNodesAreNotTakenForTwins` | Eased and warranted | Seven of its twelve honest jobs may now be refused. Their logs could as well hold a second logger, so the choice is between asking and counting a node twice with no word. The refusal must name `--separate`, and every job must then pass. Logs made by the manual's command are never asked about. Those made once a second with no uuids [often are](bugs/logs-that-allow-two-readings.md), on nodes of up to four cards. |
| `TestAJobThatCrashesOnOneRankAfterEachMinuteWaitsForAnotherNodeOnlyOnce` | As strict | Its wait for the restart returned at once, so an attempt that had waited crashed within its minute. It now has the trigger that its name gives, and still demands exactly one wait. |
| `TestAJobOutlivesItsNodeLongAfterMostOfItsWitnessesHaveGone` and `TestAJobThatStartsOnTheFirstNodesToCallGetsWitnessesOnceTheOthersHave` | Stricter | They were expected to fail. The first now loses all of its other witnesses, and has 15 s and not two minutes, though the test itself confirms each new panel. The second demands three witnesses and then five. |
| `TestASecondLoggerIsFoundAmongNodesWhoseCardsAllDrawAlike`, `TestAHangIsEndedThoughBallastDrawsWhatTheJobDid`, `TestAHangIsEndedAfterAllOfItsAgentsRestart` and `TestALostNodeKeepsAGridsLimit` | Stricter | They were expected to fail, and now assert the right result with the same triggers or more. |
| The searches of `vouch`, of witnesses and of restarts, and the planted bugs that followed their code | As strict | Their checks stand. After a restore the searches now have each task read its panel, as a real agent does. |

Another independent tester (a model) judged the changes to probes, ramps, dead nodes, ballast and a lone controller's clock.

| test | verdict | reason |
|---|---|---|
| `TestAStallInARampKeepsTheBudget`, `TestALostNodeKeepsAGridsLimit` and `TestOneFastClockSkipsNoCurtailmentThatIsStillToCome` | Stricter | They were expected to fail, and now assert the right result on the same triggers. The last adds a power cut. What is left of the second and the third has new tests that are expected to fail. |
| `TestTheLastStepsOfARampBesideAWideJobKeepTheBudget` | Stricter, on fewer seeds | It looked for a break in up to 200 seeds, and now demands none in three, with a bound on the dip too. Seed 2 fails on the earlier code, with a dip of 19 kW. Seeds 1 to 11 dip by 2.7 kW at most. |
| `TestDeadNodeSearch` and `TestACutLeavesRoomForADeadNodesPeakAsSoonAsItIsInForce` | Stricter | The half second after a cut is gone, and the four seeds must now pass. |
| The tests of the wall clock that call `restartWith` or `restartUnheard` | As strict | They now cut the machine's power where they killed the process. That loses the new boot clock, so they still test the wall clock alone. The planted bug only follows its code. |
| `TestALandingPutsItsLeastDrawOut` and `TestBallastIsToldFromTheOpeningDipsOfJobsOfOneAccelerator` | As strict | One passes a new argument, and the other names its shape. |
| The known issue of opening dips, moved from the wrong answers to the assumptions | Eased without warrant, and moved back | A job's draw is now marked as an estimate, but its bill is not. `splay jobs`, `splay describe` and `splay usage` show a plain energy that is up to 5% too low, and no part has failed. |

An independent tester (a model) judged those that guarantees, updates of jobs and privacy changed. No limit, tolerance or seed changed, and no test was deleted.

| test | verdict | reason |
|---|---|---|
| `TestALoadedClusterIsTheOneCreated`, `TestVerify` and `TestARotationKeepsTheFirstTokensEra` | As strict | The claims now hold a list, so they are compared deeply, and still in every field. |
| `TestEveryCommandLeavesAnEventOrSaysWhyNot` | As strict | It lists two new commands. `UpdateJob` has its event checked through the API. A borrower's mark leaves none, like the mark of a job that gives way. |
| `TestEachRoleMayMakeOnlyItsOwnCalls` | As strict | A user may call `UpdateJob`, and another test refuses that for somebody else's job. |
| `TestEveryChangingCallLeavesItsEventOnce`, and the duels of late calls | Stricter | They gain the new calls, and lose nothing. |
| The fault searches' trials | As strict | Teams are drawn and judged in the new search alone, so the others draw what they did. |
| The planted bugs `guest-is-never-evicted` and `need-borrower-keeps-watts` | As strict | They followed their code, plant the same mistakes, and were both caught in a run. |

Another independent tester (a model) judged the changes for standing nodes.

| test | verdict | reason |
|---|---|---|
| The check that a node which is cut off loses its lease, in `record/promises.go` | Eased and warranted | A standing node has no lease, and the format counts it as lapsed only after 2 s unanswered. A site where none stands is judged as before. With nodes made to stand for 30 s, the check failed. It counts nodes and does not name them, so where most nodes stand it says nothing for the first 2.6 s. The referee is a little stricter there, since it excuses no more nodes than stood before the fault. |
| The same in the fault searches' `meter_test.go` | Eased and warranted, with new checks | A standing node now counts as served. In return it must hold no lease and exactly its allocation, for at most 2 s, and may not lapse under a single controller's fault. The checks of the limits, the sums and the 500 ms stand. The same planted fault failed it. Both judges take the 2 s from the product's `StandsFor`, and `TestAStandingNodeThatIsCutOffCountsAsLapsedAndThenAsDead` pins that figure. |
| The planted bug `start-unleased` | As strict | It follows its code, and is still caught. Its test has no standing node, and `TestStandingSearch` missed a node that may start jobs for 2 s on one answer. `TestLeaveVouchesForAMajorityNoLongerThanALease` and the planted bug `standing-vouches` close that. |

An independent checker (a model) judged these, by reading unless a run is named.

| test | verdict | reason |
|---|---|---|
| `kill` in `TestWitnessSearch` (4e550cce) | Eased and warranted | The test was wrong, and not the product. A task that has yet to confirm a new panel may still be asking the former one, so ending it without most of those could run the job twice. The manual has said so since 837f7729. It is not quite as strict as at 65879c1b, which had one panel: for up to three minutes of a handover, the loss of most of either panel now excuses a late restart. The checks that no job runs twice, and that all run once healed, stand. `witnesses-never-dismissed` and `witnesses-not-asked` were both caught in a run. Seed 1033 was not run again. |
| The planted bug `witnesses-not-appointed` | Was missed, and is caught again | In runs, `TestWitnessSearch` caught it at 65879c1b, and missed it both at 4e550cce and at its parent. So that commit is not the cause. The likely one is 837f7729, since a running attempt now gets its first witnesses later. The search now demands witnesses as an attempt starts on a sound site, which catches it. |
| The helper `debugProcess` in `runner` (bfde1a19) | Stricter | It used the product's tracer, which drops a second SIGTERM, so its tests could not see one. It still holds every thread against tracing, and now passes each signal on. |
| `TestAJobIsUpdatedWithinItsUsersRights` (50e964fa) | Stricter | It gains the refusal of a user who leaves a job with no project, and loses nothing. It does not check that an operator may do so. |

Another independent tester (a model) judged the change to the store's live test.

| test | verdict | reason |
|---|---|---|
| `TestAStoreBehindModbusOutlastsItsLeaderAndRestsWhenItIsCutOff` | Eased and warranted, but more widely than it need be | It now bears lapsed leases, and takes 5 kW either way as the store's work. The checker found no way for the driver to delay a lease: it has its own goroutine, and the leader only leaves it an errand, without waiting. The store was muted 40 times in two live runs, on cores that were 95% busy. No lease lapsed, and the slowest reply took 28 ms. A low corridor leaves a store little to take, and either direction shows that an order holds. Every limit and the final rest are still judged. But any number of lapses now passes, so this test would no longer catch a driver that did block the leader, and it does not show that ballast is saved. |

An independent checker (a model) set this page against every test that has gone or changed its numbers since 0.5.0, and judged what was left, by reading unless a run is named.

| test | verdict | reason |
|---|---|---|
| `TestLoansLeaveTheGuaranteeStanding`, `TestLoansUnwindWithinTheBudgetWhoeverFallsSilent` and `TestTheSealCanBeTurnedOffInTheMiddleOfALoan` (bba7a9a7) | As strict | Only their names changed, to `TestTwinGiantsLeaveTheGuaranteeStanding`, `TestTwinGiantsKeepTheBudgetWhoeverFallsSilent` and `TestTheSealCanBeTurnedOffAtAnyPointOfTheGiantsCycle`. Their loads, faults, seeds and limits are the same, and all three passed in a run. |
| The planted bug `store-cut-does-not-wait` (368a7cd9) | Eased without warrant, and since restored | In a run, `TestACutWaitsForTheStoresOrder` passed with the bug planted, since the order lapses about when its nodes have come down in any case. The second test that the bug was given covers only a store that the wiring has dropped. With just the wait for a store in the wiring taken out, both passed, though `TestACutIsOnTimeBesideAStoreThatHasJustFallenSilent` failed. The checker gave the first test a cut 0.2 s after the store falls silent, and it now catches the bug alone. The product passes, and without the wait the feed carries 1.82 of the cap. |
| `TestWitnessSearch`, its demand for witnesses as an attempt starts (33406054) | Stricter | It only adds a check, which draws nothing at random, and the later check of five witnesses stands. It caught `witnesses-not-appointed` in a run, on seed 9. It covers only the attempts that start before the first fault. |
| `TestARestartOfEveryControllerDuringAPartitionKeepsAGridsLimit` | Not eased | This is the new test with the 80 s that a verdict above mentions. |
| `TestAnIdleNodeThatHasLentItsFloorDrawsAsAnIdleOneAsItsSiteStarts` (3860c263) | Stricter | It was expected to fail, and must now pass on the same seed. |
| `TestEveryAlertHasItsAdvice` and `TestTheManualSaysWhichAlertsPage` (797856cd) | As strict | They read the advice on the page to which it has moved, with the same assertions. |

These changed when [a dead node's term began to count from its death](where-a-restarts-time-goes.md). An independent tester (a model) gave the verdicts from here on, by reading unless a run is named. In the next two tables, each reason begins with the author's account.

| test | verdict | reason |
|---|---|---|
| `TestAJobThatAsksIsQueuedAgainOnceItsTaskHasTimedOut` | Eased and warranted | Its limits stand. Its silent node now reads at a follower until the job is stopping, since the wait of a whole term from then is owed only to a node that does. A new test has the node that does not. It no longer demands that wait of a node that has made no read, which is what the change set out to save. In a run it caught `requeue-before-the-timeout` and `followers-read-goes-unnoted`. |
| `TestAJobWithSparesWaitsUntilItsWitnessesHaveRefusedForATerm` | As strict | Its limits stand. Its restarted witnesses claimed to have run for a minute with no call, which now rightly ends the task. They start at the restart. A real witness counts from its own start, so the old ones told a lie that the product does not. |
| `witnesses.pml` and `handover.pml` | As strict | They follow the new protocol, with the same invariant. All their planted bugs are still caught, and so are four more. In a run both held, and all 22 of their planted bugs were caught. |

These changed with the fixes that followed.

| test | verdict | reason |
|---|---|---|
| The check `3 budget` of `tools/promisecheck`, which `TestPromisesHoldThroughTheDeathOfEveryController` runs | Stricter on the whole; its exception is eased and warranted | It is stricter in one way and eased in another. Since new sites became private, each list that it summed held only one user's jobs, so the run now turns privacy off. With whole lists it met a start that promise 3 allows: an urgent job that takes the place of its victims under a cut. It now passes a start over the cap only if every newly started job is urgent, and the jobs need no more than they did at some time in the last 10 s. All of its planted faults are still caught, and `TestOnlyAnUrgentJobMayReplaceItsVictimAfterACut` bounds the exception. The exception is wider than the promise, since it does not ask that any job was preempted. An urgent job that took the place of one that had just ended by itself would pass. |
| `TestACurtailmentIsNotSaidToBeMetBesideDeafCardsThatRest` and `TestNodesThatAreCutOffBeneathRacksKeepAGridsLimit` | Stricter | Each was expected to fail, and must now pass on the same scenario. The first also counts a curtailment that is met by its readings, and bounds the draw from when it is met. Both passed in a run. The first now fails on either half of the old bug. |
| `TestAFrozenMeterIsNotTakenForTheSitesDraw`, `TestAMeterThatReadsATenthKeepsAnUnsealedSitesSwing`, `TestALateNodeMovesTheDatesThoughTheControllerHasRestartedAgain` and `TestALongSaveThatCannotBeTracedGetsNoSecondSignal` | Stricter | Each was expected to fail, and must now pass on the same trigger. Their triggers and limits are the same, and all four passed in a run. |
| `TestANodeNamesADamagedVersionOfTheMembership` | Stricter | It was expected to fail. It now waits for the agent to name the damage, which takes 5 s, where it looked after 3 s. The old test could not fail on the bug. This one allows a minute, so it does not hold the agent to the 5 s. |
| `TestAStoreBehindModbusOutlastsItsLeaderAndRestsWhenItIsCutOff` | Stricter | It bore any number of lapses, and now bears 1 s of them in all. The record gives the lapses as one sum, and a breach in any other words fails the test. |
| `TestStoreSearch` and `TestEveryCommandLeavesAnEventOrSaysWhyNot` | The first is stricter, and the second as strict | The search also fails if a leader refuses its honest meter. The other lists two new fields that go with another. The search looks at the leader once a second, and draws nothing more at random. |

The same tester found these other changes among the same commits.

| test | verdict | reason |
|---|---|---|
| `TestCardsThatGoDeafInARampAreFoundBeforeItIsSaidToBeMet` | Stricter | It also counts a curtailment that is met by its readings, and passed in a run. |
| `TestAgentsThatDieInARampKeepAGridsLimit` | As strict | Only the name of the bug that it expects has changed. |
| `TestEachQuestionOfACap` | Stricter | It asks one more question, and the other answers stand. |
| The witnesses' searches in `internal/cluster/vouch`, and `TestAnAnswerThatComesLateShowsNoLongerRefusal` | As strict | They name the node that asks, with the same seeds and limits. A new search has the node fall silent before the dismissal. |
| The planted bugs `requeue-before-the-timeout`, `terms-need-not-meet`, `clock-step-moves-no-token`, `stack-local-read` and `vacant-burns-without-floor` | As strict | They follow code that has moved, and name the same tests. All five were caught in a run. |
| The checks `1 lapses` and `1 floor` of `tools/promisecheck` | As strict | A breach now says whether the processors were saturated, and is still a breach. |

These two changes came last.

| test | verdict | reason |
|---|---|---|
| An outage in `tools/promisecheck` lasts at least a second | As strict, by an independent tester (a model) that read it | The controllers really are down for that second. The end of the load had cut one outage to nothing, and its lapses then had no cause. |
| The check `3 budget` of `tools/promisecheck` | Eased and warranted, by a maintainer (a model) who did not write it | Promise 3 lets a preemptible job start on what measured jobs leave, and the check did not. An independent tester replayed the log of the one alarm, and wrote the change. Its test still catches one watt too many, and a job that is not preemptible. It trusts the status's `saved_w`, so it cannot catch a wrong measurement. |

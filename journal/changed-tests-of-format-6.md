# The tests that the fixes since d0e2b04d changed

Each change was judged by an independent tester (a model) who had not written it. Tests that only became stricter, or followed a signature, are left out.

## They asserted the bug, or a mechanism that is gone

| test | why | verdict |
|---|---|---|
| `TestEveryOptionThatTheLastReleaseLacksWaitsForTheUpgrade` | It had the client's wrong constant. | It was wrong, and its successor is stricter. |
| `TestAGreetingGetsAnEmptyAnswerIfItIsGenuine`, `TestAControllerThatNamesNoReaderMayHaveRenewedAnyTask`, and the uncounted reissues of the storm in `consensus` | They were for running beside 0.5.0. | Obsolete. |
| `TestAnMPIJobSucceedsWithRankZeroHoweverTheOthersEnd` | A task that was lost at an unknown time left the job done. | It was wrong, and its trigger is kept. |
| `TestAJobIsWarnedOfACurtailmentLongBeforeItIsShed` | It rested on a job's being restarted in a loop. | As strict. |
| `TestAShellEndsOnceItIsIdleAndNotWhileItComputes` | A shell whose program was cut was done. | It was wrong. |
| `TestANewLeaderDoesNotBeginTheCountAgain`, `TestASetUpIsAHangOnlyFarBeyondAnEarlierOne` | They ended a job on what nobody had watched, or in its set-up. | They were wrong. |
| `TestADeafCardCountsAtItsHighestDrawUntilALimitHoldsIt`, `TestACurtailmentWaitsSomeMinutesForStalledJobs` | A long rest made splay forget a deaf card. | They were wrong. |
| `TestAClaimWaitsForWattsThatAreKeptForASilentNode`, `TestOnlyAGangThatHasStartedIsGivenWattsBesideSilentPeaks` | A job that no other's end would help kept its nodes. | They were wrong. |

## They follow the wait for a frozen machine

A restart after a death now [waits 15.15 s where it waited 10 s](what-a-new-leader-knows.md). The checker found that rule needed. It found the new limits as strict as the old in `TestWitnessSearch`, `TestAttritionSearch`, `TestAnOverloadedServerDelaysNoRestartOnAnotherFeeder`, `TestAJobThatAsksIsQueuedAgainOnceItsTaskHasTimedOut` and the successor of `TestAJobWhoseNodeHasDiedRunsAgainAsItsSpanEnds`.

## They had become weaker, and were made strict again

| test | what the checker found |
|---|---|
| `TestEachWayToEndASignInIsForGood` | It passed with its sign-out and its revocation deleted, since a brief `max_age` ended those sign-ins anyway. |
| `TestAnUnansweredOrderIsAbandonedByAReset` | The driver now reads first, so the test never came to write an order. |
| `TestSearchForAnAdmissionOverBudget` | Its judge had gained an exception that copied a fix's own rule. That hid a real admission of 24 accelerators on the watts of 17. |
| The check of recovery in `tools/promisecheck` | It allowed 32 s for every silence, where only a leader's death needs over 24 s. |
| `TestARestoredControllerTakesTheTimeFromANodeOfTheOldCluster` | It was deleted by mistake with the code for 0.5.0, and no other test noticed when its line was removed. |
| `TestAnMPIJobStartsACommandOnAnotherNodeFromItsImage` | It skipped its old half too on a machine with no static busybox. |

## What only the whole of CI showed

Every author had run the tests near their change, and five still failed in CI.

| test | cause, and what was done |
|---|---|
| `TestADeadNodesJobStartsAgainAmongStalls` | It now allows the same 15 s beyond the wait that it allowed before. |
| `TestTheGiantStartsAgainWithoutItsDeadNode` | Its leader is killed 15 s after the node, which is now inside the wait. It keeps its limit of 15 s with the faults 21 s apart, and its old faults are kept in `TestTheGiantStartsAgainThoughItsLeaderDiesMeanwhile`, with a limit of 39 s. |
| `TestStopSearch`, seed 1009 | A hang in a later set-up is no longer ended. An attempt that is struck within 4 s of its placement may now raise the alert instead. **That demands less.** It was 10 s until the checker showed that this excused attempts which may have worked. The missing end has its own open test and row. |
| `TestAControllerWithADamagedKeyDoesNotBlameTheNetwork` | Such a key is now refused at the start, which `TestAControllerRefusesADamagedKey` requires. The old assertion is kept for a rotated key with no checksum. |
| `TestWiredSearch`, seed 1152 | A feeder climbed by 416 W where 463 W were due, which is the known slow return of power under a tight budget. The test is unchanged. Bisection led to a commit that only added an empty array to each task, whose 17 bytes split some messages differently, and so drew other losses. The codec now leaves an empty array out, as it does every other zero. That saves the bytes and **does not mend the slow climb**. |

The checker found the two tests of a restart and the test of a key as strict as the rules allow. It judged that the pass of seed 1152 **is in effect a new seed**. The slow climb keeps its open test on seed 1277, and nobody has checked that the two share a cause.

## Searches that no longer prove that they can fail

The planted bugs `guaranteed-job-waits-behind-a-borrower` and `no-watts-kept-beside-a-silent-node` now name a single test each, where they named a search. Other fixes prevent the loops by which the searches caught them, so nothing shows that those searches can still see these faults.

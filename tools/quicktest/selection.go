package main

import "regexp"

// inRealTime matches the packages whose tests wait for sockets, processes or disks. A busy machine can fail them.
// CI reads this too, through -list.
var inRealTime = regexp.MustCompile(`^splay/(client|internal/cli(/remote)?|internal/daemon/.*|internal/lab/(bench|liveplant|testbed|up)|test/e2e|tools/promisecheck)$`)

// longestInRealTime are started before the other packages that work in real time.
var longestInRealTime = []string{"splay/internal/cli", "splay/internal/daemon/api", "splay/internal/daemon/runner", "splay/test/e2e"}

// The short search tries the first few seeds of these searches in test/faults.
const (
	shortSearches    = "^Test(|Rated|Wired|Limit)Search$"
	shortSearchSeeds = "8"
)

// samples names the only tests that run in the packages where most tests are slow.
var samples = map[string][]string{
	"splay/internal/daemon/dashboard": {"TestJobsAreFoundAndExplainedAndTheirTextStaysText"},
	"splay/internal/lab/sim": {
		"TestAJobThatStartsBesideASilentNodeHasTheLeastLevel",
		"TestALapsedLeaseThrottlesAndNeverKills",
		"TestAMeterFreesOnlyWhatIsSureToBeFree",
		"TestASealedSiteKeepsAGridsLimits",
		"TestASeedReplaysWhateverTheWorkers",
		"TestBallastDoesNotHoldUpALowerCap",
		"TestBaseLoadAndOvershootCountAgainstTheCap",
		"TestJobsThatEndInOneInstantKeepTheSwing",
		"TestNoJobStartsThatACurtailmentCouldNotShed",
		"TestOtherJobsAreShedInPlaceOfThoseWhoseAgentsAreDead",
		"TestPooledFeedersKeepEveryPromiseThroughACutAndAFailover",
		"TestPowerReturnsWithinTheSwing",
		"TestThePromisesHoldOnRoughAndFaultyCards",
		"TestTwinGiantsInStepBurnNoMoreThanAnyTwo",
	},
	"splay/test/e2e": {
		"TestAGangsProgramIsFoundAndAllItsOutputIsRead",
		"TestAProgramInAnotherModuleSubmitsAJob",
		"TestARestoreKeepsTheHistory",
		"TestBadConfigurationNamesTheField",
		"TestBenchKeepsThePromisesThroughFaults",
		"TestPlayedTasksOfPackedAgentsHaveWitnessesAndDeadlines",
		"TestEventsAndUsageOutlastTheLeaderAndItsDisk",
		"TestUpRunsJobsAndSurvivesARestart",
	},
	"splay/test/faults": {"TestASeedReplays"},
}

// slow names the tests that are left out of the other packages. Each takes several seconds of a processor, or sleeps for about ten.
var slow = []string{
	// internal/cli
	"TestExitCodesWhenAControllerIsCutOff",
	"TestPlanningFromFiles",
	// internal/cli/fit
	"TestTheRangeHoldsAnyCurveAndATrialNarrowsIt",
	// internal/cluster/admit
	"TestAJobIsPlacedExactlyWhereAndWhenItsDemandsAllow",
	"TestAJobThatFitsAnOtherwiseIdleSiteStarts",
	"TestAJobWhoseRoomWasLentStartsOnceTheBorrowersHaveEnded",
	"TestAllJobsFinishThoughOneNodeInFourFailsEveryJob",
	"TestGuaranteeSearch",
	"TestJobsStartOnlyOnTheirConditionsAndNoneIsStranded",
	"TestAMixedQueueDrainsAndJobsThatPreemptStartInTime",
	"TestNoJobStarvesThatFitsBesideTheEndlessOnes",
	"TestRestartSearch",
	"TestTheQueueSettles",
	// internal/cluster/consensus
	"TestKeptVotesAmongFaults",
	"TestKeptVotesAmongMoves",
	"TestMovesAmongFaults",
	// internal/cluster/state
	"TestAnothersJobsDoNotFreeAUsersKey",
	"TestEveryReleasesLogGivesTheSameStates",
	"TestNoStartPassesTheNeedsWhateverChangesThem",
	"TestSearchForADivisionThatDiffersFromAWholeOne",
	// internal/daemon/api
	"TestASignInRunsOutWhileTheProviderIsDownAndComesBackWithIt",
	"TestAnInvalidRenewalExtendsNothingAndLosesNoRefreshToken",
	"TestEachWayToEndASignInIsForGood",
	"TestASlowRefreshEndsNoSignInAndDelaysNoOther",
	"TestANodeThatCallsOnlyAControllerWhichIsCutOffIsNotRemoved",
	"TestAlertLevelsAreReplicatedAndMeasuredAgainst",
	"TestAnIsolatedControllerSaysThatItIsStale",
	"TestNoRequestBreaksAController",
	"TestOneUserCannotFillTheQueue",
	// internal/daemon/runner
	"TestAFrozenTaskWritesNothingAfterItsDeadline",
	"TestALateRankGetsItsTimeBackIfTheFirstWasHeldUp",
	"TestATaskThatIsAbandonedWhileHeldUpGetsNoNewDeadline",
	"TestATaskThatIsHeldUpOnANodeInTouchGetsANewDeadline",
	"TestTheAgentIsAheadOfBusyJobsWithoutCgroups",
	// internal/lab/plan
	"TestAFixedLimitIsJudgedAtTheTrueSize",
	"TestARatedLimitKeepsTheRatingsDuration",
	"TestNothingIsGuaranteedOnCardsThatAreWorseThanStated",
	"TestSplayDoesNotHelpJobsThatNeverPause",
	"TestThePlannedSiteKeepsTheSpeedAndALargerOneDoesNot",
	"TestTheVerdictHeedsTheGuessBetweenTheEnds",
	// internal/lab/policy
	"TestAnArrivingSweepLosesNoGoodputToAStaticCap",
	"TestBaselinesAgreeWithAnIndependentModel",
	"TestLikeJobsRunAtLikeSpeedsOnADenseSite",
	"TestQuickJobsLoseLittleToFreeWattsThatNobodyNeeds",
	"TestScatteringASlowSweepCostsNoJobMuch",
	// internal/power/allocator
	"TestACutWaitsForTheWattsOfASilentNodeThatIsHeardForAnInstant",
	// internal/power/corridor
	"TestNoAllocationThatIsEasedDownCanPassABound",
	// internal/power/nodemeter
	"TestAMeterThatBreaksItsWordIsNamedAndEarnsNothing",
	// internal/power/scatter
	"TestTheWholeStackBreaksALock",
	"TestANewLeaderTakesNoPastStallForCheckpoints",
	"TestJobsThatTakeTurnsDoNotCheckpointTogether",
	// test/layers, which compiles the state for another processor
	"TestTheApplierRoundsAlikeOnEveryProcessor",
	// tools/gigawatt
	"TestTheGiantOfASmallPartStartsAgainAndNoPromiseBreaks",
	"TestTheGiantStartsAgainThoughItsLeaderDiesMeanwhile",
	"TestTheGiantStartsAgainWithoutItsDeadNode",
}

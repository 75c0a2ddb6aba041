package faults

import "testing"

// These replay the seeds with which the search of limits has found bugs.

func replayHalls(t *testing.T, seeds ...int64) {
	for _, seed := range seeds {
		if err := runHall(t, newTrial(seed)); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// In this trial an outage cap is lifted beside a silent node with a failed card, so that its feeder begins to rest.
func TestAFeederThatBeginsToRestKeepsASilentFailedCardsWatts(t *testing.T) { replayHalls(t, 1409) }

func TestACutHoldsBesideBadCardsOnHeardAndSilentNodes(t *testing.T) {
	replayHalls(t, 2119, 2310, 3852)
}

func TestTheSiteMakesRoomForFailedCardsThatPassTheirFeedersCap(t *testing.T) {
	replayHalls(t, 5231, 5645)
}

func TestACurtailmentThatIsTakenJustBeforeAnOutageIsMet(t *testing.T) {
	replayHalls(t, 4953, 5171, 5621)
}

func TestNoNewcomerIsGivenTheWattsOfAMachineThatARestoreLacks(t *testing.T) { replayHalls(t, 1396) }

func TestAnOutageCapHasRoomForACardThatIsStuckAtItsOrderedLimit(t *testing.T) { replayHalls(t, 9190) }

func TestANewMachineWithAForgottenOnesNameWaitsUnderACapThatItsFloorPasses(t *testing.T) {
	replayHalls(t, 100800, 101500, 101628, 102716)
}

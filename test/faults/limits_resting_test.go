package faults

import "testing"

// In this trial an outage cap is lifted beside a silent node with a failed card, so that its feeder begins to rest.
func TestAFeederThatBeginsToRestKeepsASilentFailedCardsWatts(t *testing.T) {
	if err := runHall(t, newTrial(1409)); err != nil {
		t.Fatal(err)
	}
}

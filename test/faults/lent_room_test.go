package faults

import "testing"

// A feeder borrows all the room for a start that is larger than its corridor may be wide, and must still take it in steps.
func TestAStartOnBorrowedRoomIsTakenInSteps(t *testing.T) {
	for _, seed := range []int64{1030, 1100} {
		trial := newTrial(seed)
		trial.rated, trial.sealed = true, true
		if err := trial.run(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

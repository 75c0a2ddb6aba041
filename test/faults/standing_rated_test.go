package faults

import "testing"

// A node once gave up its lease, and with it the surge rating, while its limits still rested on that.
func TestANodeComesOffTheSurgeRatingBeforeItStands(t *testing.T) {
	for _, seed := range []int64{1065, 1078} {
		trial := newTrial(seed)
		trial.rated, trial.sealed, trial.standFrom = true, true, 1
		raised(trial)
		if err := trial.run(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

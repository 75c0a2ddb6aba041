package site

import (
	"slices"
	"testing"
)

func TestEverySignalWithANameIsListed(t *testing.T) {
	for signal := range Signal(255) {
		if listed := slices.Contains(KnownSignals[:], signal); listed != signal.Known() {
			t.Errorf("signal %d is listed: %t", signal, listed)
		}
	}
}

package faults

import (
	"errors"
	"testing"

	"splay/test/openbug"
)

func TestACutHoldsBesideBadCardsOnHeardAndSilentNodes(t *testing.T) {
	var broken error
	for _, seed := range []int64{2119, 2310, 3852} {
		broken = errors.Join(broken, runHall(t, newTrial(seed)))
	}
	openbug.Expect(t, "a confirmed cut is passed beside several bad cards", broken != nil, "%v", broken)
}

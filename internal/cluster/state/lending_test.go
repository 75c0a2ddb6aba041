package state

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/corridor"
)

func TestOnlyLoansThatFollowTheLastAndCreateNoRoomAreKept(t *testing.T) {
	loan := func(feeder site.FeederID, given, counted site.Watts) corridor.RoomLoan {
		return corridor.RoomLoan{Window: time.Minute, Feeder: feeder, Given: given, Counted: counted}
	}
	s := New(DefaultLeast)
	s.SetVersion(Newest)
	first := corridor.Lending{Serial: 1, Loans: []corridor.RoomLoan{loan(0, -40, -40), loan(1, 40, 40)}}
	s.Apply(&Command{LendRoom: &first})
	for name, next := range map[string]corridor.Lending{
		"made from older ones":   {Serial: 1},
		"more than is lent":      {Serial: 2, Loans: []corridor.RoomLoan{loan(0, -40, -40), loan(1, 41, 41)}},
		"given, and not counted": {Serial: 2, Loans: []corridor.RoomLoan{loan(0, -40, -40), loan(1, 50, 40)}},
		"a lender listed twice":  {Serial: 2, Loans: []corridor.RoomLoan{loan(0, -40, -40), loan(0, -40, -40), loan(1, 80, 80)}},
	} {
		s.Apply(&Command{LendRoom: &next})
		if got := must(Decode(s.Encode())).Lending(); got.Serial != 1 || !slices.Equal(got.Loans, first.Loans) {
			t.Fatalf("after loans that are %s, a snapshot has %+v", name, got)
		}
	}
}

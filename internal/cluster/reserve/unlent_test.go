package reserve

import (
	"testing"

	"splay/internal/cluster/state"
)

func TestAGangWaitsForALoanThatItsFeederCannotMake(t *testing.T) {
	r := newRig(t, Pool{}, Pool{Feeder: 1}, Pool{})
	r.AwaitsLoans = func(node *state.Node) bool { return node.Feeder == 0 }
	r.claim(on("placed", 8, 1), sized("unplaced", 8, Pool{}), on("elsewhere", 8, 2))
	r.want(Watts, Watts, Held)
	r.AwaitsLoans = nil
	r.want(Held, Held, Held)
}

func TestAFeederThatCannotLendKeepsNoGangFromTheOthers(t *testing.T) {
	r := newRig(t, first, second, second)
	r.AwaitsLoans = func(node *state.Node) bool { return node.Feeder == 0 }
	confined := sized("confined", 8)
	confined.Allowed = NewNodeSet(2)
	r.claim(confined, sized("steered", 8, first, second))
	r.want(Held, Held)
	r.wantPool("steered", state.Share{Feeder: 1, Each: each, Count: 8})
}

package reserve

import "testing"

// A workload of two pods is passed with a default of one accelerator, which rises to four before either is made.
func TestPodsThatAreMadeAfterADefaultHasRisenTakeNoOthersWatts(t *testing.T) {
	r := newRig(t, first, first, first)
	r.powers(whole, 10)
	r.claim(sized("a", 2), sized("b", 8))
	r.run("a", 1, 0x0f)
	r.run("a", 2, 0x0f)
	r.run("b", 3, 0xff)
	r.wantCeiling("a", 1, hardware.Floor)
	r.wantCeiling("a", 2, hardware.Floor)
	r.wantCeiling("b", 3, 0)
	r.run("b", 3, 0)
	r.request.Ended = []string{"s/b"}
	r.wantCeiling("a", 1, 0)
	r.wantCeiling("a", 2, 0)
	r.claim(sized("c", 3))
	r.want(Watts)
}

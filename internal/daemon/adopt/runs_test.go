package adopt

import "testing"

func TestWorkRunsOnlyWhileItIsSeenAloneOnItsAccelerators(t *testing.T) {
	own := part("a", 0x0f, 1)
	for name, c := range map[string]struct {
		work  []Work
		stale bool
		want  bool
	}{
		"it is there":             {work: []Work{own}, want: true},
		"it has gone":             {},
		"it was seen long ago":    {work: []Work{own}, stale: true},
		"other work has its card": {work: []Work{own, part("b", 0x01, 1)}},
	} {
		r := newRig(t, 1)
		a := r.nodes[0]
		a.found([]Work{own})
		r.pass(3 * lookEvery)
		if a.found(c.work); c.stale {
			a.lastFound = a.lastFound.Add(-lately)
		}
		if a.Runs(1, 1) != c.want {
			t.Errorf("if %s, that it runs is %t", name, !c.want)
		}
	}
}

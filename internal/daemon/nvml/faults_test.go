package nvml

import "testing"

func TestAFatalXidStandsUntilSomethingShowsAReset(t *testing.T) {
	const boot = "first"
	silent := Condition{Millijoules: 1000}
	asking := Condition{Recovery: 1, Told: true, Millijoules: 1000}
	for name, c := range map[string]struct {
		then, now Condition
		boot      string
		stands    bool
	}{
		"an old driver":              {silent, Condition{Millijoules: 2000}, boot, true},
		"a count that is unreadable": {silent, Condition{}, boot, true},
		"a driver that never asked":  {Condition{Told: true}, Condition{Told: true}, boot, true},
		"a driver that still asks":   {asking, asking, boot, true},
		"a driver that cannot say":   {asking, silent, boot, true},
		"a driver that has stopped":  {asking, Condition{Told: true, Millijoules: 2000}, boot, false},
		"a count that began again":   {silent, Condition{Millijoules: 5}, boot, false},
		"another boot":               {silent, silent, "second", false},
	} {
		dir := t.TempDir()
		open := func(boot string) *Faults {
			faults, err := OpenFaults(dir, boot)
			if err != nil {
				t.Fatal(err)
			}
			return faults
		}
		first := open(boot)
		if first.Add("a", 48) != nil || first.Note("a", c.then) != nil || first.Note("b", c.then) != nil {
			t.Fatal("cannot write")
		}
		xid, err := open(c.boot).Standing("a", c.now)
		later, _ := open(boot).Standing("a", c.then) // a count may since have passed the old one
		other, _ := open(boot).Standing("b", c.then)
		if err != nil || (xid == 48) != c.stands || later != xid || other != 0 {
			t.Errorf("with %s the Xid is %d, then %d, and another card's %d: %v", name, xid, later, other, err)
		}
	}
}

package openbug

import "testing"

// ending notes how Expect ended a test.
type ending string

func (*ending) Helper()                 {}
func (e *ending) Logf(string, ...any)   { *e = "passed" }
func (e *ending) Skipf(string, ...any)  { *e = "skipped" }
func (e *ending) Fatalf(string, ...any) { *e = "failed" }

func TestOnlyTheWrongResultIsExpected(t *testing.T) {
	for _, c := range []struct {
		wrong           bool
		strict          string
		always, atTimes ending
	}{{true, "", "skipped", "skipped"}, {false, "", "failed", "passed"}, {true, "1", "failed", "failed"}, {false, "1", "failed", "passed"}} {
		t.Setenv(strict, c.strict)
		var always, atTimes ending
		Expect(&always, "a bug", c.wrong, "a result")
		ExpectAtTimes(&atTimes, "a bug", c.wrong, "a result")
		if always != c.always || atTimes != c.atTimes {
			t.Errorf("the tests %s and %s, in the case %+v", always, atTimes, c)
		}
	}
}

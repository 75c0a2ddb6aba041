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
		wrong  bool
		strict string
		want   ending
	}{{true, "", "skipped"}, {false, "", "passed"}, {true, "1", "failed"}, {false, "1", "passed"}} {
		t.Setenv(strict, c.strict)
		var got ending
		if Expect(&got, "a bug", c.wrong, "a result"); got != c.want {
			t.Errorf("with a wrong result %t and %s=%q the test %s, want %s", c.wrong, strict, c.strict, got, c.want)
		}
	}
}

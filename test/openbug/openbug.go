// Package openbug marks a test as showing a bug that is still open. Each such test is named in
// docs/reference/known-issues.md, which test/manual checks.
package openbug

import (
	"fmt"
	"os"
)

// strict is the variable that, when it is set, makes an open bug fail its test.
const strict = "FAIL_OPEN_BUGS"

// Test is the part of testing.T that Expect uses.
type Test interface {
	Helper()
	Logf(format string, args ...any)
	Skipf(format string, args ...any)
	Fatalf(format string, args ...any)
}

// Expect is the last call of a deterministic test of an open bug. wrong says whether the bug's own wrong
// result was seen, and the rest describes that result. If it was seen, the test ends as skipped. If not,
// it fails, so that a mended bug cannot stay on the list. Any other failure of the test stands.
func Expect(t Test, bug string, wrong bool, format string, args ...any) {
	t.Helper()
	result := fmt.Sprintf(format, args...)
	switch {
	case !wrong:
		t.Fatalf("the open bug %q no longer shows; if it is mended, make this an ordinary test and delete its known issue: %s", bug, result)
	case os.Getenv(strict) != "":
		t.Fatalf("the open bug %q showed: %s", bug, result)
	default:
		t.Skipf("expected to fail: the open bug %q showed: %s", bug, result)
	}
}

// ExpectAtTimes is [Expect] for a test that runs in real time. It passes if the bug does not show.
func ExpectAtTimes(t Test, bug string, wrong bool, format string, args ...any) {
	t.Helper()
	if !wrong {
		t.Logf("the open bug %q did not show in this run", bug)
		return
	}
	Expect(t, bug, wrong, format, args...)
}

# The commands of cancelled jobs began

**How it showed.** An independent tester (a model) found this on real processes. 30 of 32 commands began 2 s after their cancellation.

**The cause.** The stops were paced, and a task on one node asked only before its prolog.

**The fix.** It asks again after the prolog, and briefly after any other slow readying. So such a task now waits out an outage that begins during its prolog.

**The tests.** `TestACommandDoesNotBeginIfItsJobWasCancelledInItsProlog`.

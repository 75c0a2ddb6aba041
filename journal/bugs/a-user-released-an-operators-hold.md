# A user released an operator's hold

**How it showed.** An independent tester (a model) found this on real processes. The operator had submitted the job for her with `--hold`.

**The cause.** A submission's hold was always the user's.

**The fix.** It is the submitter's.

**The tests.** `TestAUserCannotReleaseAJobThatAnOperatorSubmittedHeld`.

# A job's running time counted its wait, and its wait its run

**Found by** an independent tester (a model). A job that ran for 3 s and was cancelled 25 s into the wait for its retry showed 28 s.

**Cause.** The API gave only when a job was submitted, last started and ended.

**Fix.** A job has a new field in the API, `requeued`, which is worked out from its events. An old record whose events have been trimmed lacks it.

**Test.** `TestAJobSaysWhenItsLatestAttemptSentItBackToTheQueue` in `api`.

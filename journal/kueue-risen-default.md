# Pods that are made after a default has risen count too little

This bug is open. It came too late for a fix to be tested, and none was tried.

**Found by** a developer (a model), as the cost of [the fix for a later default](kueue-later-default.md). It has been shown only in a unit test.

**How it showed.** A workload was passed with a default of one accelerator, and its namespace's LimitRange was raised to four before its pod was made. A workload of eight was then passed too, with power for nine in all.

**Cause.** An admitted workload keeps the default that it was passed with, but Kubernetes gives each pod the default of the moment when it is made. The check reads no pods, so it learns of the difference only once they run.

**Likeliest fix.** Count the larger of the two defaults while a workload's `PodsReady` condition is false. Kueue sets that only with `waitForPodsReady`, so on other sites the check would have to read the pods, which takes a new right.

**Test.** `TestPodsThatAreMadeAfterADefaultHasRisenAreCounted` is expected to fail.

# A wait gave a queued job the reason of its last attempt

**Found by** an independent tester (a model), in the record of a cluster under faults. `WaitJob` said "exited with code 3" or "only the leader knows" of a job that waited for something else, in a fresh answer.

**Cause.** It described the job without the leader's news. It was the only call that did.

**Fix.** For a job that has not ended it answers as `GetJob` does. That costs one more read at the end of such a wait.

The same tester found that a stale `ListCurtailments` has no age when only the leader is unheard, where the schema said that only a controller which never had a majority gives none. No age would be true of an answer that lacks the silent nodes, and the promise is an age "if the controller knows it". So the schema's comment was wrong, and now lists the cases.

**Test.** `TestAWaitSaysWhyItsJobIsStillQueued`, which fails without the fix.

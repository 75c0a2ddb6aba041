# A checkpoint ignored a shorter span

**Found by** an independent tester (a model), under a real agent. A job that was waiting for its turn with `within=3600` asked with `within=2` after SIGTERM. The answer stayed no, so it was killed before it saved.

**Cause.** The Python hook used `within` only when no turn was pending.

**Fix.** It asks the agent again whenever the pending turn is further off than `within`. That costs nothing.

**Test.** `test_a_shorter_span_overrides_a_turn_that_is_pending`.

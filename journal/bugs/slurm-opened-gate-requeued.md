# A job that the operator let through was requeued

An independent tester (a model) ran `splay-gate open` and `splay-gate close` on one line. The job began, and was killed and requeued.

**Cause.** The service took any job that began unasked to have slipped through, unless the gate was open when it looked.

**Fix.** It goes by the pipe, which a gate that ends by itself removes and a killed one leaves. A requeue of such a job that fails is now tried again, and no longer stops the round.

**Tests.** `TestOnlyAJobWhoseGateWasKilledHasSlippedThrough` and `TestSlurmsJobThatTheOperatorLetsThroughRunsOn`.

# A starved controller refused every `trust-disk`

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two waiting controllers were paused for 0.35 s in every 0.6 s. Each `trust-disk` was refused, so there was no leader.

**Cause.** For 0.3 s after it wakes, a controller cannot tell a new call from one that lay in its sockets. It refused those that have no place in the log, and one that never ran for longer refused them all.

The refusal could not be undone, since a `trust-disk` that its operator gave up long ago could then vouch for a stale disk and lose confirmed data.

**Fix.** Only a round trip can show that the caller is still there, and a TLS handshake is one. A call on a connection that was accepted less than 250 ms ago was sent since then, so it is taken. Any other is refused as before, and the refusal ends the connection, so that a caller who repeats the call connects again. That needs nothing of a client, and works for a controller that passes the call on.

**What was not done.** A number in the ticket header that the caller returns would serve only callers that know of tickets, and a call that is passed on would need two. Accepting short stalls would only move the limit.

**Cost.** A refused call costs its caller a new connection. A controller must still run for the length of one handshake and one request.

**Test.** `TestAStarvedControllerTakesSomeCallForANewOne` in `api`. It replaces the test of that name in `controller`, which asked the controller's own clock for an answer that only the connection has. It also checks that a call on an older connection is still refused. `TestAControllerThatHasJustWokenNeitherTrustsADiskNorStepsDown` fails if the refusal is taken out.

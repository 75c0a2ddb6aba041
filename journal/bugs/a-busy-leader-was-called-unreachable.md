# A busy leader was called unreachable

A developer (a model) saw a seventh of the calls of 2,000 dashboards fail, when [readers first took turns](../readers-take-turns.md).

**Cause.** A read may wait 2 s for its turn at the leader, but a follower waited 500 ms for it. That suits a read which the follower can answer itself. Reads of coherence, of the keys and of the nodes that are down have no such answer, so they failed, and the leader's work on them was wasted.

**Fix.** Those, and strict reads that need the leader, now wait for 2.5 s. They still give up within 500 ms of its losing the lead. The flood of dashboards was not run again.

**Cost.** Such a read takes longer to fail when the leader keeps the lead and never answers.

**Test.** `TestAReadThatOnlyTheLeaderCanAnswerWaitsForABusyOne`, which was seen to fail on all three reads without the fix.

## The storm of handshakes is left open

The same trial slowed an operator's change by TLS hellos from the operator's own address. A hello shows nothing but its address. A label in it would part one user's scripts from the operator, but a storm could make labels up. A proof of the token in the hello would mend it, and needs a new protocol in every client. Neither was built. `TestAnOperatorsHandshakePassesAStormFromItsOwnAddress` shows the wait.

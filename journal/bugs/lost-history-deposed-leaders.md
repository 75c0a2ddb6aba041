# The holder of a lost history deposed leaders for ever

**Found by** an independent tester (a model), as a regression from [the fix for lost histories](lost-history-met-the-new.md). After a `trust-disk` that lost changes, their holder returned, and the cluster went through about 40 terms a second for as long as it ran. That took either a change of membership in the lost history, or a majority that still ran c5e4e74.

**Cause.** A holder that finds the leader's log at odds with its own asks the others and rejoins at a higher term, which deposes the leader. The only way out was an answer that its history is lost. Earlier releases give none, and the holder ignored one from a controller with an older membership, since that may belong to a second cluster of former members.

**Fix** (`consensus/lost.go`).

- Such answers now count once the voters that have not given one are no majority. The holder could commit nothing then anyway. It stops before it starts Raft, and so causes no election.
- A node that is contradicted a second time, with nothing applied in between, stops by itself. This bounds the elections whatever the others answer.

**What was not done.** Stopping at the first contradiction is simpler, and the contradiction is proof that the histories differ. But it would let a second cluster's leader stop members of the true one, whereas their question tells that leader that it was removed.

**Cost.** Beside a majority of an earlier release, each holder still causes up to two elections at each start.

**Not covered then.** A controller that had no leader while a holder was asking could take the lost membership for the newest. That has [its own fix](lost-membership-stopped-a-majority.md).

**Test.** `TestTheHoldersOfALostHistoryDoNotDeposeLeadersForEver` in `consensus`. It fails without either part.

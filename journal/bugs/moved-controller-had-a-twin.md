# A moved controller had a twin, and anybody could say where a controller was

**Found by** an independent tester (a model), on real processes, as four faults with one cause.

- A controller that was only cut off was moved to another machine with `splay controllers add`. When the old machine came back, both counted as that voter. At the next partition both sides took jobs, and one acknowledged job was lost.
- After a restore, a machine of the old cluster booted. Its connection told the new controllers that its number was at its address, so their pings went there and the site fell to its floor.
- A member that was down while the leader moved kept dialling the old address.
- A member that was down while all the others were replaced never asked those who called it.

**Cause.** The directory of addresses took the last word, whether that was a caller's, of any cluster, or that of a membership being replayed from the disk. A move kept the member's Raft seat.

**Fix.** The Raft node alone decides where a controller is (`consensus/locate.go`).

- The address is the one in the newest membership that the node has heard to be committed. A caller's word counts only for an id that is not a member, and only within the cluster.
- The pass that a peer must show goes to that address alone, and is drawn again when the address changes. An open stream to the old address is closed.
- A move ends in a [new seat](death-during-a-move.md). It is a new kind of entry, so until the cluster is in format 2 a move changes only the address.
- Questions carry the asker's membership, and a leader sends its own to each silent member four times a second. So a member that knows no right address is told one, and a process at the wrong address is told that.
- Telemetry follows a frame that names its cluster, and is dropped if that is another.

| option | result |
|---|---|
| Let a process refuse to run unless its own address is the membership's. | Rejected: a host's name in one place and its number in the other has always worked. |
| Keep the seat, and rely on the address alone. | Enough for one move. A move back to a machine that has run on would give the seat to a log that lacks what the other machine acknowledged. |
| Forget all answers of a round when any address changes. | Two processes that called under one id which was not a member kept everybody asking for ever (seed 609 of the storm with moves). Only that peer's answer is forgotten now. |

**Cost.** A moved controller briefly has no vote once it has arrived. A controller that is started at a new address is no longer found until `splay controllers add` names that address.

An independent tester (a model) later found that the old machine still spoke for its id in `splay controllers`, so a `trust-disk` that reached it was refused. A controller that is listed elsewhere now leaves both to whatever answers at the listed address: `TestTrustIsGivenThroughTheOldMachineOfAMovedController`.

The same tester found that the old machine kept voiding the pass of a new one that spelt its address differently, since neither named the listed address. A spelling under which the pass has been shown now counts as that address: `TestACopyDisturbsNoMemberThatSpellsItsAddressDifferently`.

**Not covered.** Two live machines behind one name, as after a change in DNS, are one address to splay. Without a majority, an address changes only [on the operator's word](carried-disk.md).

**Tests.** `TestTheOldMachineOfAMovedControllerCountsForNothing`, `TestACopyOfAControllerDisturbsNobody`, `TestAMemberRejoinsThoughItKnowsNoRightAddress` and the storm `TestMovesAmongFaults` in `consensus`; `TestNothingGoesToAnAddressThatHasChanged` in `peer`; `TestTelemetryIsTakenOnlyFromThisCluster` in `controllerd`.

# A death during a move left only a restore

**Found by** an independent tester (a model), on real processes. Controller 2 of three was moved with `splay controllers add`, and controller 3 died while 2 was on its way, or just before the command. Controller 2 came back with its disk whole, but no leader could be elected, and `trust-disk` did not help.

**Cause.** The [fix for twins](moved-controller-had-a-twin.md) gave a moved controller a new seat at once, as a learner. That left two voters for as long as the move took.

**Fix.** A move changes the address, keeps the seat and the vote, and marks the member as moved. The process at the new address starts like any other: it needs every voter's answer, a new seat or the operator's trust. A voter that answers it has already stopped heeding the old address. The one danger in keeping a seat is a move back to a machine that has run on, so a marked member that is moved again gets a new seat at once. The leader clears the mark by readmitting the member, once that is fit and the others can do without it.

Committing a move only when something answers at the new address was rejected, because scripts run `add` first.

An independent tester (a model) then found that a move to an empty directory left no step that worked. The survivor was not waiting, so trust in it was refused, and the empty disk waited for the dead controller. Trust in one disk now also ends the wait of the empty voters that have heard from it: `TestTrustInTheOneDiskThatIsLeftEndsTheWaitOfAnEmptyOne`.

**Cost.** A stored member has one more optional field, from format 2.

**Not covered.** A death after a second move of a controller that has not yet arrived leaves no majority until the dead one is back. A death during the readmission has [an entry of its own](death-during-a-readmission.md).

**Tests.** `TestADeathDuringAMoveNeedsOnlyTrust`, `TestAMoveBackGivesTheSeatToNoMachineThatHasRunOn` and the storm `TestMovesAmongFaults`, all in `consensus`.

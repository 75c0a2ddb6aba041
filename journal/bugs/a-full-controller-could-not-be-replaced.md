# A controller whose disk was nearly full could not be replaced

**Found by** an independent tester (a model), on real processes, in 7 runs of 7. `splay controllers replace` exited with 3 and left four voters, since the old one "may have history that no other has yet". It came with the rule that a removal waits for the history.

**Cause.** Those that stay were asked to compare at once by clearing a flag, but the loop that reads it passes over a peer that cannot write. A refusal of this kind also took longer than the client waited, so it showed as an unknown outcome.

**Fix.** A peer that is leaving is compared whatever its disk is like. Both clients give every call that waits before it refuses 5 s more: those that move or remove a controller, and those that end a restore's holds.

**Cost.** Such a call to a frozen controller takes 5 s longer to give up. If every disk is full, the old controller must still be stopped first, since nobody can store its history.

**Test.** `TestAStoreThatCannotWriteIsHandedOverAtOnce`, which fails without the fix.

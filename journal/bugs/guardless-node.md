# A node with no guard kept its watts, and a guard with no directory lived on

Both were found by an independent tester (a model).

**No guard.** When a guard died and NVML would not start for its successors, the cards were at their floors, but the node renewed its whole grant, and a cut never came into force. Watts went back only on a guard's word. Now, once a guard has failed to start, the keeper answers the orders itself. It charges only the cards that it could not floor, and names all as bad, so the node gets no new job. `TestWhileNoGuardCanStartTheKeeperAnswersForWhatItHasFloored` shows it.

**No directory.** A guard whose agent has died holds the floor until the next agent ends it, by the lock in the data directory. After that directory was moved to another disk, the old guard fought the new one for good. A guard with no agent now stops when its lock is no longer in its place. If the directory is copied and the old one kept, the old guard must still be ended by hand. `TestAGuardOfStandInCardsDoesNotOutliveBothItsAgentAndItsDirectory` shows it.

# Routine changes of membership left no majority that could write

**Found by** an independent tester (a model), on real processes.

| how it showed | cause | fix |
|---|---|---|
| With one disk of three full, removing a sound controller was accepted, and nothing could be committed again. | The check counted voters that were heard, and not those that could write. | One check, `Node.check`, covers removals, moves and readmissions: most voters must be heard and fit without the one that loses its vote. |
| A restart beside a dead controller or a full disk took the restarted one's vote away for good. | Its request for a new seat waited in the log until it committed that entry itself. | The same check. |
| `controllers replace 2 3 NEW`, where 3 was a working member, gave 3 a wrong address and removed 2. | Adding a member again changes its address, and nothing checked that. | `replace` refuses an id that is in use, `add` refuses another member's address, and a move passes the same check. |
| A rolling restart that was paced by `/readyz` lost the majority. | A learner reported that it was ready. | A controller is ready only with a vote. |
| `trust-disk` failed if it reached a controller with an empty disk. | That one looked for addresses in the membership that it had applied, which was none. | It uses the membership that it has heard of, and otherwise sends the client on. |
| A learner with a slow disk never got its vote while the cluster was busy. | It had to hold what was committed 50 ms before. | It has 2 s to store what was committed at their start. |

**Cost.** A restart beside a full disk waits for all the others' answers. A voter that is well cannot be removed or moved while it is needed for the majority, so one of two cannot be moved, only replaced.

**Not covered.** A voter that fails after the check and before the new learner is promoted can still leave no majority, until it is back.

**Tests.** `TestNoChangeLeavesAMajorityThatCannotWrite`, `TestARestartBesideAFullDiskKeepsItsVote`, `TestTrustEndsTheWaitOfAFollowerThatRestartedAfterTheOtherDied` and `TestALearnerWithASlowDiskGetsItsVoteUnderLoad` in `consensus`; `TestAControllerIsNotReadyBeforeItVotes` in `controller`; `TestTrustIsGivenThroughAControllerWithAnEmptyDisk` and `TestMistakenChangesOfMembershipAreRefused` in `test/e2e`.

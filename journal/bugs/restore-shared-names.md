# A restore used names twice

**Found by** an independent tester (a model), on real processes.

**How it showed.** A backup of a restored cluster was restored twice within 16 minutes. Two users' jobs got one id, and the second was "done" unrun, with the first's log. In another run, a job that had gone on to attempt 2 after the backup began attempt 2 again. In a third, a node whose agent restarted after a second restore ignored every later assignment.

**The cause.** A restore added constants to the last job id and to the version of the assignments, and nothing to the attempts. The time told two restores apart only while it was ahead of the sum.

**The fix.** Ids skip a random distance of up to 10¹³, and each unfinished job skips from 1 to 10,000 thousands of attempts. An assignment's version must be higher than the other restore's and not only different, so it follows the clock in nanoseconds.

| option | verdict |
|---|---|
| Take ids from the clock alone | It fails when a clock is behind, and no other part of splay trusts the date. |
| Number attempts by the second | It is certain with a right clock, but gives nine digits and fails in the same way. |
| Skip at random | Chosen. Two restores that each take a million jobs share an id about once in five million, and share a job's attempts once in 10,000. |

**The cost.** Attempt numbers jump after a restore. Two restores by clocks that disagree can still order their assignments wrongly, which matters only to an agent that restarts while it has a task of the earlier one.

**The tests** are `TestTwoRestoresOfOneBackupShareNoName` and `TestTheNodesOfAnAttemptAreKnownAcrossARestore`.

# A lost history split the replicas, or stopped the majority

**Found by** an independent tester (a model), in two forms. In both, `trust-disk` was given to a disk that turned out to lack a job, and the controller that held the job returned later.

- If that disk had missed one election, the returning controller rejoined as healthy with another state. Strict reads differed between controllers for good.
- If it had missed several, the two working controllers stopped, and advised wiping their own disks.

**Cause.** A trusted disk started one term above the highest that it had heard of. The lost history had used that term too, or later ones. Raft takes entries of one term and index to be the same, and the check for lost history takes the higher term for the later history.

**Fix.** A trusted start leaps by 2^20 terms, and to at least the date in microseconds (`consensus/lost.go`). A higher term is always safe in Raft. The date orders two histories that have both leapt, as when the stale disk also missed an earlier `trust-disk`.

The test then showed a third form. A holder that was only cut off has no reason to ask the others once it hears their leader, and Raft does not compare what it has committed. It now notices a later term at an index that it has applied, and asks again as after a start. It stops on that sign alone only if it repeats: see [what happened without that](lost-history-deposed-leaders.md).

**What was not done.** A fixed leap alone fails the case of the earlier trust. A random one keeps two histories apart, but stops the wrong side half of the time.

**Cost.** After a `trust-disk`, Raft's term has 16 digits in the logs and in `splay_raft_term`. No format changes, and earlier releases take such terms.

**Not covered.** A history that has been compacted past the holder's end needed [a further fix](lost-history-was-overwritten.md). If both histories have leapt, a clock that is wrong by more than the time between the two can still stop the wrong side.

**Test.** `TestTheHolderOfALostHistoryStopsAndTheRestGoOn` in `consensus`. It fails without any one of the leap, the date and the new check.

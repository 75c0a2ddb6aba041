# Of three controllers, one dead and one restarted stopped the site

**Found by** an independent tester (a model), who saw that a plain `systemctl restart` was enough. Every node stayed at its floor until somebody ran `trust-disk`.

**Cause.** A controller cannot tell whether its disk is current, so it waits for all the others or for a leader. With one of three dead there is neither.

**Fix, for an orderly stop.** The controller ends Raft, finishes its writes, and tells the leader its term and the end of its log (`consensus/farewell.go`). The leader keeps that in memory for 10 minutes, and gives it to the first later boot that asks. If that boot's disk holds as much, it goes on. No other boot can have run in between, since each needs an answer from that same peer, or its help with a change of membership. With five voters the second half of that argument fails, so it is not used there.

`trust-disk` now succeeds if nobody waits and there is a leader, since the cluster may have mended itself a moment before.

**After a crash no fix is possible** that keeps the promise about old disks. Take A, which runs on, B, which restarts, and C, which is silent. In one history C died and B crashed. In another A was paused, B and C elected a leader and acknowledged a job, C died, and B came back from an image. A and B see the same in both, so going on in the first loses the job in the second.

| option | verdict |
|---|---|
| Take a long-silent voter's vote away, so that the other two need only each other. | It covers crashes. But if one of the two then dies, the third cannot help when it returns, not even with `trust-disk`, and only a restore is left. |
| Give the farewell to both peers. | One could confirm a second boot after the other had confirmed the first. |
| Let the farewell stand in for an empty or older disk too. | Safe by the same argument, but it would widen the gap below. |

**Cost.** A stop takes a write and a round trip longer, and at most 0.5 s if the leader does not answer. The site is at its floor while only one controller runs.

**A gap.** A boot that the operator trusts asks nobody. If it is cut off from the farewell's keeper, and is rolled back to an image of that very stop within the 10 minutes, while the third is silent, the keeper confirms the image.

**Tests.** `TestAnOrderlyRestartNeedsNoTrustWhileAnotherIsDead`, `TestAFarewellConfirmsOnlyTheNextBootOnTheSameDisk` and the storm `TestMovesAmongFaults`, all in `consensus`. `TestACrashNeedsNoTrustWhileAnotherIsDead` shows what is still open.

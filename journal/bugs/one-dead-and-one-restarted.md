# Of three controllers, one dead and one restarted stop the site

**Found by** an independent tester (a model), who saw that a plain `systemctl restart` was enough. Every node stays at its floor until somebody runs `trust-disk`. This is still open, for an orderly stop as for a crash.

**Cause.** A controller cannot tell whether its disk is current, so it waits for all the others or for a leader. With one of three dead there is neither.

**After a crash no fix is possible** that keeps the promise about old disks. Take A, which runs on, B, which restarts, and C, which is silent. In one history C died and B crashed. In another A was paused, B and C elected a leader and acknowledged a job, C died, and B came back from an image. A and B see the same in both, so going on in the first loses the job in the second.

**A fix for an orderly stop was made and undone.** The stopping controller left a farewell with the leader: its term and the end of its log. The leader gave that to the first later boot that asked, which went on if its disk held as much. The argument was that no other boot could have run in between without asking that leader. But a boot that the operator trusts asks nobody.

Another independent tester (a model) lost an acknowledged job that way, on real processes. B was stopped and imaged, and the leader A froze. B started, the operator truthfully ran `trust-disk`, and B and C took a job. Then C died, B was put back to its image, and A woke and confirmed the image. Only one disk of three was old, so nothing should have been lost. Waiting for the operator is the lesser harm, and the rule is gone.

| option | verdict |
|---|---|
| Drop the farewell when its keeper freezes, or loses the third voter afterwards. | The gap stays if the third was silent only towards the keeper, which cannot tell that from its death. |
| Give the farewell to both peers. | One could confirm a second boot after the other had confirmed the first. |
| Take a long-silent voter's vote away, so that the other two need only each other. | It covers crashes. But if one of the two then dies, the third cannot help when it returns, not even with `trust-disk`, and only a restore is left. |
| Have the two that are left promise each other to follow no other leader for some seconds. | It covers only a restart within that time, and delays a failover by as much. It was not built. |
| Keep a mark of the log's end in memory that outlives the process, such as `/run`. | A virtual machine's snapshot brings the mark back with the disk, so a wait would become a lost job. It was not built. |

`trust-disk` succeeds if nobody waits and there is a leader, since the cluster may have mended itself a moment before.

**Tests.** In `consensus`, `TestAnImageOfAnOrderlyStopIsNotTakenAsCurrent` follows the tester's steps, and `TestARestartNeedsNoTrustWhileAnotherIsDead` shows what is still open.

# A restart forgets that failed cards are at their floors

**Found by** an independent tester (a model), on real processes. It is mended for a restart and for a crash of the agent or the guard, and open where both end.

**How it showed.** Idle cards fell off the bus at their floors under a tight cap. After the agent restarted, a job for the sound cards stayed queued.

**Cause.** A new guard cannot read a lost card's limit, and charges the highest that it may have. Nothing on disk says where the last guard left it.

**Why no record on disk is safe.** Take two histories. In one the agent is stopped and started. In the other it is stopped, the operator reloads the driver or resets the card, which puts its limit back to the default, and the card fails again before the agent starts. The node's disk, its boot id and the card's answers are the same in both, and the limit is 229 W in one and 700 W in the other. So any record that frees the watts in the first counts the card too low in the second, which is the usual way to try to cure such a card. The sound cards cannot tell the two apart either: one card can be reset alone, and `splay floor` may have run since a reload. A running guard is better placed, because it holds the device open and sees any answer that a reset brings back.

The second history was run on real processes with stand-in cards. Today's count keeps the limits under a cap of 6,600 W. Counting the four cards at their floors would free about 2 kW that they may draw.

The commit "Try storing which accelerators failed at their floors" has such a record, which names the boot and the load of the driver. After a plain stop and start the job ran, so it ends the row. After four cards were reset with no reload, the base and the limits came to 7,016 W under the cap of 6,600 W. It would trade a wait for a breach of the cap, and was taken out.

**Fix.** The living guard hands its knowledge to the next agent. It holds a lock on one byte of `floored.lock` for each card that has failed at its floor. The kernel drops those locks with the process, so the record cannot outlast the watch that makes it true, and there is no format to keep.

| option | verdict |
|---|---|
| A file that names the guard's process | It needs a write to a disk that may be stalled, just when a reset must strike a card off. |
| The guard stays for 10 s after every stop | Built first. It would have broken the manual's own cure, which stops the agent and at once resets the card: the driver refuses that while the guard has the card open. |
| The unit sends SIGHUP for a restart, and only then does the guard stay | Chosen. An older agent dies of that signal, which it survives like any crash. We have not run this under systemd. |

**A guard that dies.** Its agent has its last status, and starts the next guard within milliseconds, so it now passes the cards on. On real processes, a job for the four sound cards was still queued 60 s after the guard was killed, and now runs at once. A guard that never answers passes nothing on, since nobody watches while its successors fail.

**Why no design mends the rest.** What is left is a stretch, of any length, in which none of splay's processes runs on the node. The two histories above then end in the same disk, the same boot id and the same answers from the card, so every design does the same in both. If it starts the job, the cap has no room for a card that may draw 700 W in the second. If it does not, the job waits in the first. A process that outlives every stop can itself be killed, and keeps the operator from resetting the card. The kernel's log could tell of some resets, but it can wrap, and an agent in a container cannot read it. A node's meter shows what the card draws now, and not what it may draw. An operator's word would do, but then the job waits for that, as it now waits for a reset. An independent tester (a model) [found that this proves less than the row says](../limits-under-challenge.md#three-later-proofs).

**Tests.** `TestStandInCardsThatFailedAtTheirFloorsCountSoAfterARestart`, on real processes. `TestACardThatFailedAtItsFloorIsReportedSoAfterItsGuardHasGone` is expected to fail, by the argument above.

# A readmission took a vote away that the cluster then needed

**Found by** a model that read the source, and reproduced in virtual time. An independent tester (a model) found the second fault on real processes.

- Of five controllers one was dead, and a second restarted. A third died while the second was being readmitted. Three were up with sound disks, and not even `trust-disk` gave them a majority.
- With one of five dead and the link between two others cut, a restarted controller stayed a learner for good, and the dead one could not be removed.

**Cause.** A readmission made the controller a learner, and a second change gave its vote back. In between there were four voters, of whom three were needed. The second change also waited until most voters had heard a majority of those four.

**Fix.** From format 2, one entry moves a voter to its new seat with its vote. The set of voting controllers does not change, so the leases have nothing to settle.

To swap one voter for another is unsafe in Raft, but the old seat here is dead. A majority of the old seats is then three of the other four, a majority of the new has at least two of them, and those meet. If the old seat helped to commit the swap, as a moved or trusted controller does, the new seat is the same process with the same log. It then starts in a later term, so that it cannot vote twice in one.

Before format 2 a readmission still takes two steps, but the second no longer waits, since it only brings back the earlier voters. That needs a leader of this release, so the second fault [remains under one of c5e4e74](upgrade-beside-a-cut-link.md).

| option | verdict |
|---|---|
| Joint consensus | It needs the old majority twice, so the window stays. |
| Let `trust-disk` promote a learner | Nothing could commit that. |
| Swap the seat in one entry | Chosen. 5,000 seeds of each storm were safe, and recovered by themselves. |

**Cost.** A new kind of entry, from format 2. The arrival of a moved controller causes one more election, of two round trips.

**No fix is possible before format 2**, where the first fault remains. The dead controller may return on c5e4e74, and any other may be rolled back to it, so the log can hold only the changes which that release applies alike: add, remove, promote and readmit. It takes the new entry for a change that leaves the old seat in place, so the members would count different voters. Of its four, every one that gives a new seat gives it without a vote, and Raft takes one change at a time, so a death can always fall between two entries. The only other course is to readmit nobody while one is dead. That leaves three voters of five until an operator comes, where a readmission leaves three of four for milliseconds. `TestADeathDuringAReadmissionLeavesAMajorityBeforeFormat2` shows the fault, and is expected to fail.

A gap that was left in format 2 has [its own entry](readmission-known-to-one.md).

**Tests.** `TestADeathDuringAReadmissionLeavesAMajority`, `TestAReadmittedControllerGetsItsVoteBackThoughNobodySettles`, `TestANewSeatOfARunningVoterBeginsInALaterTerm` and the storms `TestKeptVotesAmongFaults` and `TestKeptVotesAmongMoves`, all in `consensus`.

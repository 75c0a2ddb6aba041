# A script confirmed a restore without a silent, newer machine

**The list is now always required where there is no wiring,** which is the first option below. The nodes' vouching left a gap through which a job could run twice, and took a field in every reply, a record on every node and a rule of 2 s. All of that is deleted, but for two stored fields that format 4 needs. A restore script with no wiring must now give `--nodes`. `TestARestoreKnowsOfAMachineThatNoOtherHeardOf` runs on real processes. The rest of this file describes the earlier fix.

**Found by** an independent tester (a model), on real processes. A node enrolled after the backup and was silent during the restore. With no wiring and no `--nodes`, `splay cap confirm` only warned a script, and the API said nothing. The node's floor and allocation were left out of the caps, and its job could run twice.

**Cause.** Nothing in a restored cluster knew how many machines there had been. The one check was in the command line, and applied only at a terminal.

| option | verdict |
|---|---|
| Always require the list. | It is three lines, and leaves no gap. It stops every restore script of the last release, even where no machine is missing: 14 of the 21 testers' scripts that restore a site would have stopped. |
| Reserve the rest of the old cap for unknown machines. | No later cut could ever be in force, and a job could still run twice. |
| Have the nodes vouch. | Chosen. It refuses just those restores that cannot account for their machines. |

**Fix.** Every reply tells a node how far the nodes' numbers have got, and the node passes that on as it checks in or hails. With no list, the API refuses unless half of the nodes know that figure, and each number after the backup's belongs to a machine that calls. A node that has not reported now stops an unforced confirmation with or without a list, which ends the other half of the row, a base that had risen.

The first version kept the figure only in memory. It refused a sound restore whose one agent had been restarted a moment before the controller stopped. A figure that is kept on disk for good would vouch falsely after a long stop. So an agent hands it over only to one that starts within 2 s.

At first a person at a terminal could rely on the nodes too. Another tester (a model) pointed out that this opened the remaining gap to them, so they are still always asked.

**Cost.** A reply is 2 to 4 bytes longer. A restore needs the list after a power cut of the whole site, or if a newer machine has been removed since. A silent or revoked node needs `--force` on a site with no wiring.

**Still open.** If every witness was cut off from before the enrolment until the restore, they all vouch for the old count. The restored cluster then sees just what it would if that machine had never enrolled, so either the confirmation or the enrolment must be refused. The first is the first option above. The second would have an enrolment wait until an older node has heard of it, and every node of the backup vouch. It was not built, since a site whose nodes are all dead could then enrol no replacement, which a tester's script does.

**Tests.** `TestARestoreWithNoWiringKnowsOfASilentNewerNode` was the expected failure, and now passes with and without an older node. `internal/cluster/state/headcount_test.go` has the rule, and `TestARestoreKnowsOfAMachineThatNoOtherHeardOf` there shows what is open.

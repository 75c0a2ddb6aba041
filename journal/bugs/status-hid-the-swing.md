# The status and the alerts hid a swing

**Found by** an independent tester (a model), on real processes.

| how it showed | cause | fix |
|---|---|---|
| 3 s after a swing of 111 kW, a new leader gave 9 kW "in the last minute". | The history began with each leader. | The leader's advice carries a summary of its last minute, and every controller keeps it. |
| A feeder's telemetry never reached a new leader, and its age showed as 0.06 s. | A feeder that had never reported had no age. | The age counts from when the leader began to wait for it. |
| The bound grew by every change of the cap and every ended job, under a set budget too, and the status did not say by what. | They were added up unseen. | The allowances follow the verdict's, and the status gives each with the swing in U. |
| A breach of under two minutes fired no alert. | The only rule waited that long. | `SplaySwingBroken` warns at once. |

**Cost.** The leader's advice is about 3 kB longer. The seconds between one leader's last advice and the next one's first sample are not seen.

**Tests.** `TestANewLeaderGivesTheSwingOfTheWholeMinute` and `TestOnlyACapThatBindsWidensTheReportedBound` in `internal/lab/sim`, `TestAFeederThatHasNeverReportedIsLate` in `internal/power/telemetry`, `TestTheSwingIsGivenWholeWithEachAllowanceNamed` in `internal/cli/remote`, and `monitoring/alerts_test.yml`.

## One lost node hid the minute's swing

A tester (a model) killed one of 24 agents after a stall, and the swing in `splay status` fell under its budget at once. Only samples that covered as many nodes as the latest were compared. Now the samples of each count of nodes are compared among themselves, and the widest swing is given. `TestALostNodeHidesNoSwing` in `internal/power/telemetry` shows it.

The same tester read that the minute was also forgotten once power had returned to a tenth of the site, as after a few agents restart. The samples from before a return are now compared among themselves too, but for the last five seconds, in which nodes may have been at their floors. `TestPowerThatHasReturnedHidesNoEarlierSwing` shows it. Samples of different counts were [later compared too](a-silent-node-hid-the-swing.md).

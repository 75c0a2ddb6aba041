# Output was lost with no mark

Found by an independent tester (a model).

| how it showed | cause | fix |
|---|---|---|
| A stopped task's last lines were missing after the disk had stalled for over 5 s. | The deadline for a pipe that an outsider holds open also ran while the supervisor waited for the disk. | What the pipe holds at the deadline is copied too. |
| A done job's log was empty after a power cut. | The log was never synced. | It is synced before the result is recorded. A task that was lost says that its last output may be missing. |
| With no inodes left, all output was missing. | The mark for a gap was itself a new file. | The result, whose file exists from the start, records where the log should end. |

Each task now ends one sync later. The tests are `TestOutputThatWaitedForASlowDiskIsKept` and `TestOutputThatTheDiskHasLostIsMarked`. No test cuts a disk's power.

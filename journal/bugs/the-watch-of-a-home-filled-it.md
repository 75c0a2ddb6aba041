# The watch of a home filled its disk, and missed files that were renamed

**Found by** an independent tester (a model), on real processes. [An earlier fix](the-wrong-task-answered-for-a-home.md) had caused both.

| how it showed | cause | fix | test |
|---|---|---|---|
| A task that made and deleted a scratch file of 2 MB filled the last 45 MB of its disk, and failed. | The supervisor held every file that it had seen until the watch ended, and a deleted file keeps its room while it is held. | Each look lets go of the files that have no name left. | `TestASupervisorKeepsNoFileThatItsTaskHasDeleted` |
| A task that wrote each shard as `tmp` and renamed it filled the disk unchecked. | Small files count once eight names are seen, and a file's name was the one that it had been opened by. | It is the name that the file has at the census. | `TestATaskAnswersForSmallFilesThatItWritesUnderOneNameAndRenames` |

**Not taken.** To count files by their numbers would blame a task that replaces one small status file for another task's growth.

**Cost.** Each look asks the kernel about every held file.

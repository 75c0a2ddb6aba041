# A task answered for another's small files

**Cause.** Small files come too quickly for a supervisor to see each. So a task that was seen with eight answered for the growth of all the small files in its home. One whose own files held 56 bytes could be killed for another's gigabyte.

**Tried and undone.** Each file that was seen stood for 31 more. But a look finds only about one in a thousand of the files that `echo >file` writes. In one run of three, a task wrote 400 MB and was not blamed for the 4 MiB that would have stopped it. A factor large enough for that brings the first fault back.

**Fix.** A task answers only for the files that it is seen to write, and is now seen to write nearly all of them. It has [its own mounts](../a-task-has-its-own-cards-and-memory.md), so fanotify reports its files and no other task's.

**Cost.** On a node that lacks `shm`, only the looks are left, and a task that fills its home with tiny files is caught late.

**Tests.** `TestATaskWithManySmallFilesIsSparedWhenAnothersFillItsHome`, and `TestOfTwoTasksWithSmallFilesOnlyTheOneThatFillsTheirHomeIsKilled` on real tasks.

# The wrong task answered for a home, or none did

**Found by** a developer (a model), as what [an earlier fix](pipe-blamed-for-a-full-home.md) left. A task that wrote a log to its home and checkpoints elsewhere was killed when another filled that home. One that used `fallocate`, or an unlinked file, was not stopped.

**Cause.** A task answered for all the growth of the home's tree, up to the kernel's count of its writes, once it was seen with any file there.

**Fix.** It answers for the growth of the very files that it is seen to have open, unlinked ones too. Room that holds no data needs no writes to count. Small files are blamed together, on each task that is seen with eight of them.

**Not taken.** To blame an account's only task for all growth would catch every `fallocate`. But it would kill a reader for a short job that has just gone, or for an operator's copy.

**Cost.** While a large home grows on a nearly full disk, all its account's tasks are polled for about half the time. A task that saves seldom may be caught a few files later. Two tasks that both write many small files there, one of them mostly elsewhere, still cannot be told apart.

**What is left.** A single `fallocate` from a process that lasts milliseconds is not seen, and a kill would not give its room back. Only a quota of the file system can refuse it. `TestAHomeCannotBeFilledByFallocate` is still expected to fail.

**Tests.** `TestATaskThatWritesLittleToItsHomeIsSparedWhenAnotherFillsIt`, `TestAHomeCannotBeFilledByAnUnlinkedFile` and `TestATaskThatAllocatesRoomInAnOpenFileIsSeenFillingItsHome`. The tests that stood in for the old watch now use real processes.

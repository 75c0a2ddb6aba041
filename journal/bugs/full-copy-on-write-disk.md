# A full Btrfs disk held a job and stopped the agent

The manual listed this, and an independent tester (a model) reproduced it. A task that ended showed as running, and the agent could not start.

Both relied on overwriting a file in place, which needs new space on a file system that copies on write. Marking the files as not copied would help only on Btrfs, and not after a snapshot.

A supervisor whose result the disk refuses now offers it through a FIFO, and stays until the disk takes it, so any later agent finds it too. An agent that cannot store its boot number goes on if the clock is ahead of the stored one,
which is the protection that it already relies on when its disk goes back.

The tests are `TestAResultThatTheDiskRefusesReachesEveryAgent` and `TestAnAgentStartsOnADiskThatTakesNothingOnlyIfItsClockIsAhead`.

The same case failed once more, on a crowded machine: the agent set the mode of its task directory at every start, which also needs space there. It now does so only if the mode is wrong. `TestATaskDirectoryThatIsPrivateIsNotWritten` shows that.

# Disks that stalled together cost an election each time

**Found by** a developer (a model), in one live run in which two controllers caught up on a month of history. There were 12 elections, and a change took 2.8 s. An independent tester (a model) noted that an earlier release had none, and that nobody had traced it.

**The trace.** The first guesses were in the history: SQLite's checkpoints, the check of a large file, and a pause of the garbage collector. We ran it again with 12 days of history, beside a separate process that synced 4 kB to the same disk 20 times a second. Catching up took 283 s at an even pace, with one election and a slowest change of 0.94 s. That process saw syncs of over 0.1 s during only 13 s of the run, on a disk that other work shared. So catching up did not slow the disk by itself, and the question was why a slow disk cost an election. We did not keep that run's logs, so we infer that its election fell in those seconds.

**Cause.** A leader handed on the lead once a write had taken 0.4 s, to a voter whose last message said that it was fit. If all wait for one disk, that message is always a little out of date. The hand-over then waited for the disk, and its election wrote to it again.

**Fix.** A stall makes a leader give way only after another voter has stayed fit, and ahead of the leader's own disk, for 0.75 s. A write that fails still does so at once.

| elections; the slowest change | before | the other is ahead for 0.4 s | and says that it is fit, for 0.75 s |
|---|---|---|---|
| simulated: 40 common stalls of 0.3 to 1.4 s | 23; 1.3 s | 0; 1.4 s | 0; 1.4 s |
| simulated: each write takes 0.25 to 0.55 s | 103; 6.2 s | 10; 2.4 s | 0; 0.9 s |
| simulated: each takes 0.45 to 1.35 s | 6; 8.9 s | | 0; 2.2 s |
| live: three controllers on one file system that is frozen 15 times for 0.7 s, three runs | 12 to 14; 0.8 s | | 0; 0.8 s |

The middle column failed because a leader can be a whole write behind a voter whose disk is no quicker.

**Cost.** A leader whose own disk hangs keeps the lead for 0.4 s longer. The other voters commit meanwhile. The run with a month of history was not repeated.

**Test.** `TestDisksThatStallTogetherCostNoElection`.

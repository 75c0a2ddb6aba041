# On full disks, a strict report lacked a missed curtailment

**Found by** an independent tester (a model). Every controller had under 512 MiB free, and one was restarted.

**Cause.** A controller that cannot write serves the history if no other is better off. It did so without comparing, and the others offered only what was in their files.

**Fix.** A store that cannot write also offers what waits in its memory. One that is about to serve first takes that from each peer. So a rolling restart keeps those records too.

**Cost.** Such a controller leaves the answers to the others for longer, since it takes 128 KiB a second.

**Test.** `TestARestartedStoreOnFullDisksServesWhatTheOthersHaveInMemory`.

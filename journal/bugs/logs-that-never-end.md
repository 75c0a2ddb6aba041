# `splay logs` without `-f` never returned

**Found by** an independent tester (a model). With a job that printed 50 lines a second and a round trip of 40 ms, the command was still running after 30 s.

**The cause.** It read until an answer was empty, and none is while the job prints once in each round trip.

**The fix.** Each piece says how far the output had come, and the command stops at the first such offset that it is told. A short piece could not serve as the sign, since the log is kept in several files and a piece ends with its file. The cost is one field in the API and one in the node's answer. An agent of c5e4e74 gives none, and is read as before.

**The test** is `TestOnlyAFollowerReadsWhatIsWrittenLater`.

# A ninth signal pushed the first out

**Found by** an independent tester (a model), on real processes of 0.6.0. While an agent was down, USR2 and then eight of USR1 were acknowledged. USR2 never arrived.

**Cause.** A task's assignment listed its last eight signals.

**Fix.** From format 6 it also holds, for each of the twelve signals, the number of the latest that has left the list. To refuse the ninth was not possible, since the state does not know which signals a node has had. A counter of five bits for each would have fitted in one word, but loses a signal that is missed exactly 32 times.

**Cost.** 48 bytes of memory for each task, and nothing in the log or on the wire before an attempt's ninth signal. Repeats of one signal beyond the last eight merge. A supervisor of 0.6.0 still gets only eight.

**Tests.** `TestNoNumberOfSignalsPushesOneOut` and `TestASignalByHandArrivesHoweverManyFollowIt`.

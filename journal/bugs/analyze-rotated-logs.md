# `splay analyze` counted a node once for each file of its log

**Found by** an independent tester (a model), as a lead. With each node's log rotated into two files, the mean draw was doubled and U was too large, which made the swing look smaller in units of U.

**Cause.** Each file was taken for a node of its own. A GPU with no readings counts at its mean draw, so every file added its node's draw for the whole time, and its jobs' swings to U.

**Fix.** A file that has the same GPUs as another, and begins within a minute after that one ends, is joined to it, and a note says so. Nodes often rotate at the same time, so the one whose name is most alike is taken, unless a short file lies between. At first the gap was compared before the names, and another tester (a model) showed that this paired every node wrongly when logging paused for 8 s. A wrong pairing would mix two nodes' rhythms, but leave the summed draw right.

**Not chosen.** Counting a GPU with no readings as 0 would make the end of every log a swing. Joining across any gap would hide a node whose clock or time zone is wrong, which the command warns of.

**Cost.** Two different nodes whose logs happen to follow each other within a minute are taken for one, unless the logs name their hosts.

**Overlaps and very short files** are joined if a `uuid` column shows the same cards in both, which no two nodes can. `TestRotatedLogsThatOverlapAreJoinedOnlyByTheirUUIDs` tests that.

**Without uuids the command refuses to guess.** Files that overlap by more than a second, and a file that is shorter than one, used to count as nodes of their own. No guess can be right for them: two loggers on one node, of which the second starts before the first stops, write rows that two nodes of one job could have written as well, so whatever joins the one pair merges the other. Three hints were weighed and each can merge different nodes. Names like `power.csv` and `power.csv.1` are also what downloads from two nodes get. A host name may be `localhost` on all of them. Rows that both files share are common to idle nodes whose timestamps are whole seconds, and a second logger shares none.

So the hints now only decide when to ask, and `--node NAME=FILES` or `--separate` answers. The command asks if one file begins within the last minute and the last quarter of another, or if two files that begin and end over 5 s apart name one host or differ only by a rotation's suffix. To ask about every overlap would refuse the usual recording, in which all the nodes log at once. Two loggers that ran side by side on one node for most of their time, under unlike names, therefore still look like two nodes of one job.

**Tests.** `TestRotatedLogsShowWhatTheWholeOnesDo`, `TestRotatedLogsArePairedByTheirNames` and `TestRotatedLogsThatOverlapAreOneNodes` in `analyze`.

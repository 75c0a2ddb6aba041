# An earlier copy of a log counted as a second node

**Found by** an independent tester (a model). `splay analyze` was given a log and an earlier copy of it, with the same uuids. The mean draw and U were doubled, with no note.

**Cause.** Files were joined only if one both began and ended after the other.

**Fix.** A file that lies within another of the same uuids is left out, with a note. If the longer file has a gap that the shorter one covers, those readings go unused.

**Test.** `TestALogWithinAnotherOfTheSameCardsCountsOnce`.

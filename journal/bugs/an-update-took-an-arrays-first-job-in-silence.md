# An update took an array's first job in silence

**How it showed.** An independent tester (a model) moved an array of ten to another project by its number. The command said "job 1 is updated", and nine jobs stayed in the old project.

**The cause.** `update`, `signal` and `requeue` share a loop over their arguments, which lacked the note that the other commands print.

**The fix.** That loop prints it.

**The cost.** One stale read for each argument that may name an array.

**The test.** `TestACommandThatTakesAnArraysFirstJobSaysSo`.

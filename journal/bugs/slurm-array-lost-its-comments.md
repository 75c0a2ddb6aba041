# A change of a Slurm array gave all its tasks the Comment of one

**Found by** an independent tester (a model), as a regression from [the notes of changes](slurm-notes-follow-changes.md). After `scontrol update JobId=7 NumTasks=4`, every task had one task's `Comment`, even a task that was running. A job whose `Comment` had 1,020 bytes had that change refused.

**Cause.** Slurm passes the same request to the plugin for each record of an array. What the plugin wrote there for one record was taken for the user's own at the next. The same held for the list of licences. Slurm also refuses a `Comment` of over 1,024 bytes, and the note took it past that.

**Fix.** The plugin writes the names of the fields that it has filled into the request's `script`, which Slurm ignores in a change. For each later record it first sets those fields to that record's own values. A note that does not fit is left out.

**Rejected.** Remembering the last text in the plugin cannot tell the next record from a new request that sets the same text. Taking no notes on arrays would bring back their wrong counts.

**Cost, and still open.** A job whose `Comment` has no room for the note is counted rightly at that change, but may be counted wrongly at the next, as before there were notes. To cut the user's text or refuse the change would be worse, and a user's change cannot write the `AdminComment`. `TestSlurmsJobWithAFullCommentThatIsChangedTwiceHasItsLicences` is expected to fail.

**Test.** `TestSlurmsArrayThatIsChangedKeepsEachTasksCommentAndLicences`, which needs a real Slurm. It was run on 22.05.8.

# A job file's `dir: ~/work` named a folder called `~`

**How it showed.** An independent tester (a model) gave this as a lead. The job was accepted with a directory that did not exist.

**The cause.** No shell reads a job file, and the path was taken as relative to the file. `log: ~/out` worked.

**The fix.** A leading `~/` is the submitter's home, as it is when a shell reads `--dir ~/work`.

**The test.** `TestATildeInAJobFilesDirIsTheSubmittersHome`.

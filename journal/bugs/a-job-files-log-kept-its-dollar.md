# A job file's log kept its dollar

**How it showed.** An independent tester (a model) wrote `$SCRATCH` in a job file's `dir` and `log`. The output went into a new directory with that very name.

**The cause.** Variables were replaced in `dir` alone.

**The fix.** They are replaced in `log` too, and one that is not set is refused.

**The cost.** A path that really has a dollar must be given with `--log`.

**The test.** `TestAJobFilesLogHasItsVariablesReplaced`.

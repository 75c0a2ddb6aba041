# A repeated key was refused because the caller's umask differed

An independent tester (a model) found it in [the fix that passes a umask on](log-file-ignored-umask.md).

**Cause.** A repeat is compared with the job after taking that job's `SPLAY_PATH` and `SPLAY_UMASK`. A trimmed or forgotten job has only a digest, so both were taken to be unset.

**Fix.** Each is also tried as the caller has it, and so are the 15 strict umasks that leave the owner's rights alone. Leaving them out of the digest would not have helped the jobs that are stored already.

**Cost.** A refused key costs up to 34 comparisons of digests, off the state's loop.

**Test.** `TestATrimmedJobsKeyIsRepeatedWithAnotherUmask`.

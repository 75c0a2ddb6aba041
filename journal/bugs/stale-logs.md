# `logs` did not say that its answer was stale

An independent tester (a model) asked a controller that was cut off for the output of a job that had run meanwhile, and was told only that the job had not started. The answer was marked stale, and the command dropped the mark. It now prints the same note as `describe`, once for each run of stale answers.

`TestStaleWordOfAJobsOutputIsMarked` shows it.

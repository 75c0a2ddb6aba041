# The exit code said that nothing had changed

An independent tester (a model) found five ways to get exit code 1 after a change: a `cancel` or a `drain` whose second argument fails, a `submit` or a `cap set` whose output meets a full disk, and a `submit --wait` whose token expires. A script that believes the code submits twice.

The code was picked from the first error alone. Now the client notes every call that made a change or may have, and a command that fails after one exits with 3, never with 1, 2 or 4. That covers every command that talks to a cluster, with no work in each. Scripts see 3 where they saw 1 for such a partial failure.

`TestACommandThatChangedSomethingNeverSaysThatItDidNot` shows it.

Another tester found two faults in that. `splay cancel 900-901 999` exited with 3 though none of the jobs existed, because a list of cancellations that ended no job counted as a change. It no longer does. And `splay submit >/dev/full` exited with 3 and gave neither the job nor its key, so nobody could settle it. Any failure after a submission now names both. `TestACancellationThatFindsNoJobHasChangedNothing` and `TestASubmissionWhoseIDCannotBePrintedTellsItAndItsKey` show them.

# A job's log file and other files ignored its user's umask

An independent tester (a model) submitted a job with `--log` under the umask 077, and another user's job read the file.

**Cause.** Every task inherited the agent's umask.

**Fix.** `splay submit` and the Python client pass a umask that is stricter than 022 in `SPLAY_UMASK`, and the task takes it before it makes any file. A job that names none gets at least 022, whatever the agent has. A field of the job would have had to wait for the cluster's format, and a variable works as soon as the agents are upgraded. A repeat of a key from a shell with another umask is the same job.

**Cost.** An administrator who submits for others under a strict umask may no longer read those jobs' files, and nor may a user whose jobs run under another account. `--env SPLAY_UMASK=022` restores that.

**Tests.** `TestAJobsUmaskHoldsForItsLogAndItsFiles` and `TestAStrictUmaskIsPassedToTheJob`.

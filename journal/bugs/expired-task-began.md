# A task began after its deadline, beside the next attempt

**Found by** an independent tester (a model), on real processes.

**How it showed.** A node fetched tasks with `--requeue-after 10s`, and was then cut off while each sync took 6 s. The jobs went to another node. About 9 s into their second attempts, the first attempts' commands began, and ran for up to 0.11 s.

**Cause.** The supervisor started the command whatever the time, and only then watched the deadline. So the kill raced the command.

**Fix.** The supervisor looks at the deadline after it has started the process that becomes the command, and before it tells that process what to run. If the deadline has passed, the task is lost with no command begun. Any earlier place would leave a wait for the disk after the look. A look in the child would not know of renewals, and would fail a wanted task whose directory is slow to enter. The supervisor of a fencing command already looked first.

**Cost.** None: such a task was lost before too.

**Test.** `TestATaskThatIsHeldUpPastItsDeadlineNeverBegins` in `runner`.

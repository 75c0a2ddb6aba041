# An update cost the oldest job its turn

An independent tester (a model) shortened the oldest job's time limit just before its turn. Eight more jobs passed it.

**Cause.** The admitter took the job out and queued it again, which reset the count of the jobs that had passed it. A job at the front lost its place too.

**Fix.** An update keeps the count. It keeps the front and the kept room too, unless it moves the job in the queue.

**Cost.** None.

**Test.** `TestAnUpdateCostsTheOldestJobNoTurn`.

# An MPI job's outcome depended on which task was heard first

**Found by** an independent tester (a model), on real processes of 0.6.0. An MPI job's command exited with 0 during an outage that outlasted the time limit, and the job was failed if a waiting task was heard first. One whose command had left a slow helper was preempted and ran again. Another tester saw the opposite: a launcher lost its worker's node and exited with 0, and the job was `done`.

**Cause.** Every report after rank 0's was rewritten as done, and every report before it stood. When the tasks had ended played no part.

**Fix.** From format 6 the command's exit is a dated fact. Its success stands if every other task is known to have outlived it. A waiting task counts its running time four times a second, which dates its loss. See [the design](../one-outcome-from-facts.md).

**Cost.** A job runs again if a waiting node is lost at an unknown time, even though that was just after the command's success.

**Tests.** `TestEveryStoryOfThreeRanksHasOneTrueOutcome` and `TestAnMPIJobRunsAgainUnlessItsLostTaskOutlivedTheCommand`.

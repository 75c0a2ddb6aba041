# A pause of the agent could count twice in a task's end time

**Found by** a model that read the code, as a lead. It was reproduced in a test only, since the pause must begin within the few microseconds between two readings of the clock.

**How it showed.** With a pause of a minute, the task's end was dated a minute too early.

**Cause.** The agent dates a request when its step begins, and the runner gives a task's age when it is asked. After a pause between the two, the age takes in the pause. The leader then sees a request that is as old as the pause, and adds it again. The agent also kept the wrong instant for its later reports.

**Fix.** If 100 ms or more have passed since the request was dated, the node leaves the ends out of it. The next request has them.

**Rejected.** Taking the delay off each age would date the end too late if the pause came just after the runner's answer.

**Cost.** One reading of the clock for each request that has an end.

**Test.** `TestAPauseWithinAStepDoesNotMoveATasksEnd` in `agentd`.

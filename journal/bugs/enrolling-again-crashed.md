# An agent crashed as it enrolled again

Found by an independent tester (a model). After `node.json` was deleted, as the manual says to after a restore, the agent panicked at every start while a task with `--requeue-after` lived.

**Cause.** To end the tasks of the earlier enrolment it opened the runner with no way to ask the controllers, and such a task asks whether it is still wanted.

**Fix.** Those tasks are told that they are abandoned.

**Test.** `TestAnAgentOfStandInCardsThatEnrolsAgainEndsATaskThatWasBeingRenewed`.

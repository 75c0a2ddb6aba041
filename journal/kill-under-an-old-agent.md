# `cancel --now` killed nothing under an old agent

Found by an independent tester (a model). The cluster's format follows the controllers alone. An agent that had missed the upgrade dropped the new field, so the command exited with 0 and the job kept its whole grace period.

An old agent shows itself by asking for a task's command without a claim. The state now notes that until the node enrols again or makes a claim, and the API refuses the option for that node's jobs.

Having every new agent state its release would miss nothing. But agents are upgraded first, so each would have to repeat its enrolment, with an entry in the log every time, until the last controller could store it.
So an old agent that has started no task since the format changed goes unnoticed, and so does an old allocator.

`TestNoJobIsKilledAtOnceUnderAnAgentThatWouldIgnoreIt` shows the refusal.

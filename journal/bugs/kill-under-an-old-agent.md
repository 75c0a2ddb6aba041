# `cancel --now` killed nothing under an old agent

Found by an independent tester (a model). The cluster's format follows the controllers alone. An agent that had missed the upgrade dropped the new field, so the command exited with 0 and the job kept its whole grace period.

An old agent shows itself by asking for a task's command without a claim. The state now notes that until the node enrols again or makes a claim, and the API refuses the option for that node's jobs.

Having every new agent state its release would miss nothing. But agents are upgraded first, so each would have to repeat its enrolment, with an entry in the log every time, until the last controller could store it.
So an old agent that has started no task since the format changed goes unnoticed.

Another tester found the same silence behind an allocator of c5e4e74, which drops the field as it passes an assignment on. An allocator now says in its pongs that it knows the field, in a number that the old ones leave at 0. The API refuses the option for running commands while any allocator's last word was 0.

`TestNoJobIsKilledAtOnceUnderAnAgentThatWouldIgnoreIt` shows the refusal, and `TestAControllerKnowsWhichAllocatorIsOfAnEarlierRelease` and `TestNoJobIsKilledAtOnceBesideAnAllocatorThatWouldDropTheOrder` show it for allocators.

# An agent's restart lost a task that was starting

Found by an independent tester (a model). If an agent stopped between sending a task's claim and making its directory, the next agent was told that the task had been started before. It reported the task lost, and the gang ran again.

The claim's random number lived only in the agent's memory. It is now made from a file, which lasts until the task's directory exists, and from the kernel's boot id.
Without the boot id, a disk image taken in that moment could start the attempt a second time. So a reboot in that moment still loses the attempt, as it would a moment later.

`TestAnAgentThatStopsAfterItsClaimLosesNoTask` shows it.

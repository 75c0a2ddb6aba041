# A refused agent had already killed the node's jobs

Found by an independent tester (a model). An agent with no `node.json` ended the tasks in its data directory and erased their records, and only then asked to enrol. If the file had been moved on the wrong node, the enrolment was refused, and the jobs were dead.

The old tasks are now cleared after the controllers accept the enrolment, and before the credential is stored. An agent that dies between the two enrols again with the same secret, and clears them then. The node gets no job meanwhile, since it has asked for no lease.

`TestAnAgentThatIsRefusedLeavesTheNodesJobsAlone` shows it.

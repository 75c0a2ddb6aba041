# A job that ended during a restore was billed nothing since the backup

**Found by** an independent tester (a model), on real processes. A job of 15 s ended while the controller was down for a restore. It was `done` with 0 J, where its node had counted 190 kJ.

**Cause.** A node that meets a restored cluster starts a new agent, and keeps its runner. That agent's first request reported the runner's ended tasks. It had meters only for the tasks of an assignment, and none had come yet. An end closes the bill. The same happened when a rival agent had gone, and there the counts were dropped as well.

**Fix.** An agent with no tasks sends the last agent's count with each end that it reports. An agent that follows another in one process takes the counts from memory, so a failing disk does not lose them. After a rival it takes only those of ended tasks, since the leader may by then ignore the old boot number, and a running task would never be billed again.

**Cost.** None. No message or stored field is new.

**Rejected.** Holding the ends back until the first assignment would also have done, but it would keep a finished job running on the record for as long as its node had no lease.

**Tests.** `TestAnEndThatIsReportedBeforeAnyAssignmentCarriesItsCount` in `agent`, and `TestAnAgentInTheSameProcessInheritsCountsWithoutTheDisk` in `agentd`.

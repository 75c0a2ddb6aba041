# Tasks that neither started nor ended

Found by an independent tester (a model).

| how it showed | cause | fix |
|---|---|---|
| With the user's home on a hung file server, a job could not be cancelled, and the agent did not exit. | The agent itself looked for the home. | The task's own process does, and it can be killed. A lookup of the account that takes 30 s makes the node unfit, and a stop does not wait for it. |
| On a node whose leases passed and whose TCP did not, a job showed as running for ever with no process. | The runner asked for the command without end. | After 30 s of failures it reports the node unfit, so the job moves at no cost and the node is set aside. The hold after a restore has its own error code, and does not count. |
| Two jobs on one node got the same `MASTER_PORT`. | The port came from the job's id and attempt alone. | The applier picks another if the usual one is taken on the gang's first node. |

An outage of the controllers that begins between a placement and its start, and lasts over 30 s, now sets that node aside for 30 s.
A port made from the first accelerator's number would need nothing stored, but old and new agents in one gang would then disagree about every port, and not only about those that collide.

The tests are `TestTheAgentLeavesTheHomeToTheTask`, `TestATaskThatWaitsForItsAccountCanBeStopped`, `TestANodesOwnFaultIsNotTheJobs` and `TestJobsThatMeetOnOneNodeHavePortsOfTheirOwn`.

# A gang's draw was its first node's, multiplied

**Found by** an independent tester (a model), with no fault. `splay describe` and the job's page gave 1.1 kW for a job whose second node worked while its first idled, and which drew and was billed for 5.8 kW.

**Cause.** Only a job's first node reports, and the API multiplied that node's draw for one accelerator by the job's size.

**Fix.** Every node already sends its task's energy meter about every 3 s. The leader keeps the last 16 readings of each, and adds each other node's mean draw to the first's. The mean is over at least 5 s, and over nearly a whole number of the job's cycles if the readings allow it. A task that has ended counts for nothing. No message or stored record changes.

**Not chosen.** A report from every node would multiply the telemetry by the size of the gangs, for a figure that is only displayed. The rhythm and the level therefore remain the first node's, which are what the planner acts on, and the schema now says so.

Another tester (a model) saw a dead node's last draw stay in the figure for good. A node whose meter has been silent for 15 s is now left out, as it is of the site's draw.

**Cost.** The leader keeps about 300 bytes for each task. For the first few seconds of a job or of a leader, the other nodes are taken to draw as the first does.

**Test.** `TestAGangsDrawIsThatOfAllItsNodes` in `controller`.

A third tester (a model) showed that a dead node still counted if it was the first, or if the leader had never heard its meter. Silence was measured up to the first node's last report, which stops when that node dies, and only from a meter's second reading. It is now measured up to the job's latest word from any node, and from when the leader began to follow the job if a meter was never heard. Measuring up to the present was not chosen, since a job that is only cut off would then show 0 W in place of its last figure. The age that is shown remains that of the first node's report. `TestAGangsDrawLeavesOutADeadNodeThatThisLeaderNeverHeard` and `TestAGangsDrawLeavesOutItsDeadFirstNode` show both.

# One late server held up the restart of every job

A giant lost a node in [a live run of 125,000 nodes](../where-the-time-goes.md), and its other ranks had not been stopped 13 s later, when the site collapsed for another reason.

The leader counts no time towards a node's silence while a server is overloaded, since [that server may be turning the node away](fencing-healthy-nodes.md). It kept one such sum for the whole site. With three servers that is nearly exact. With 29, on machines whose hosts take a seventh of their time, some server is probably always late, and no silence grows. The live run did not record that sum, so the cause is inferred there, and shown in simulation.

| option | simulated: one server of nine is overloaded, and a node dies on another's feeder |
|---|---|
| One sum for the site | The job had not restarted after 35 s. |
| **A sum for each feeder**, which grows while its primary or its standby is overloaded, its primary is down, or half of all servers are overloaded | 12.5 s, as with no overload |

A node on the overloaded server's own feeder still waits, which is the price of killing no healthy job.

My first test passed without the mend. At 25 ms a request or more, the leader moved the server's last feeder away, and at 14 ms or less the server kept up. The test now checks that the server still has its feeder.

The mend is in `internal/power/allocator/unsure.go` and `internal/cluster/controller/unsure.go`. The test is `TestAnOverloadedServerDelaysNoRestartOnAnotherFeeder`.

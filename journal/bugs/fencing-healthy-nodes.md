# Healthy nodes were fenced

Found by independent testers (models).

| how it showed | cause | fix |
|---|---|---|
| As a long outage of the network healed, the jobs of the last nodes to be heard were killed. | Silence went on counting while fencing was suspended. | It counts from the end of the suspension, and from the end of any pause of the leader. |
| An outage of the whole site fenced its busy nodes, if they were at most a quarter of all. | Only nodes with tasks were counted as silent. | All are counted, but for idle ones that are drained or revoked. |
| A new leader that got no heartbeats fenced working nodes. | It took every busy node for silent until it was heard. | Only the Host's word begins a silence, and the Host counts only while it hears a majority. |
| An overloaded controller stopped the jobs of the nodes that it turned away, and fenced some. | A request that is shed does not count as heard. | No silence counts the time in which any server is overloaded, so a dead node's jobs wait that much longer. It is now [kept by feeder](one-late-server-held-up-every-restart.md). |
| A node that came back while its command ran was given jobs, and was powered off under them. | The leader forgot the order when it heard the node. | The node is closed through the log before the command runs. |

The node opens again when the command succeeds, or a minute after a leader first saw it closed. The command's deadline counts from before the closing was proposed, so it comes first under any leader.
A command that fails keeps the node closed for the rest of its minute, since a power switch may act after its client has given up. Calling the command off when the node is heard was rejected for the same reason.
A controller that has restarted opens at once the nodes that it had closed, since its commands died with it.

It costs one stored field and one more entry for each fencing. After a change of leader, a dead node's jobs wait 2 s longer, or up to a minute if a command was under way. Before V2, a node is not closed.

The tests are in `internal/cluster/controller/fence_test.go`, with `TestALeaderThatHearsNothingGivesUpOnNoJob` and `TestTheLeaderIsUnsureOfSilenceWhileAServerIsOverloaded`.

# The full site, live

## The question

Can a dozen cores of servers keep 125,000 live, sealed nodes under 12,000 limits, through a giant's start and restart and through the loss of the leader and an allocator?

One machine of 32 cores cannot answer it. A packed agent and its simulated cards cost about 330 µs for each node and second, so the agents alone need 41 cores, and more while a giant's nodes hold leases. A process that is killed on one machine also closes its sockets and keeps its unsynced writes, which a loss of power does not.

The smallest set-up that answers it has 13 machines of 8 cores for the agents, one for the bench, and 12 of 4 cores for five controllers and seven allocators. Each server needs a machine of its own to lose power alone, and its cores are counted by what it uses.

## The first answer was no

[Later runs](where-the-time-goes.md#every-run) have come through, after [the nodes learnt to back off](backing-off.md). Three earlier runs with [standing nodes](standing-nodes.md) all collapsed before the first planned fault, and each was then stopped. So none has a referee's verdict, and no loss of power was tried. Each was `tools/gigawatt -nodes 125000 -live -sealed -lift 240` under `splay bench --start-over 100s`, with 1,024 agents to a process. The machines were virtual, and their traffic went through tunnels that took about as much processor time as the server beside them.

| run | commit | allocators | most nodes heard at once | what happened |
|---|---|---|---|---|
| 1 | 1df5364e | 7 | about 15,000, in the last status that had a count | No node stood. The leader lost its telemetry at 30 s, and the allocators dropped datagrams from 45 s. There were about 2,350 recounts in 160 s. |
| 2 | 4c1f6fec | 12 | 123,947, at 133 s | From 150 s about half of the nodes went unheard. The giant's job began between 270 and 281 s, about when the telemetry was lost for good. The leader changed unprovoked. |
| 3 | 45bf1bf6 | 12 | 120,395, at 115 s | Up to a fifth of the nodes went unheard, and at 170 s the telemetry was lost and the leader changed. There were about 900 recounts after the first of each feeder. |

The cause of the first was partly the lab's. It enrolled the nodes before the wiring, so those that had not started counted at their peaks, and their neighbours had no room to stand in. The leader also summed 100,000 silent nodes ten times a second. Both were mended before the second. Before the third, a node that strayed from a slow server could stand at any other.

These are the third run's datagrams a second, over all machines, and the part of their time that the hosts took from the allocators' machines.

| seconds | sent by agents | read by allocators | dropped there | read by controllers | taken by the host: median; worst |
|---|---|---|---|---|---|
| 60 to 80 | 125,000 | 150,000 | 0 | 22,000 | 24%; 48% |
| 80 to 100 | 222,000 | 217,000 | 11,000 | 33,000 | 17%; 57% |
| 100 to 120 | 346,000 | 300,000 | 33,000 | 64,000 | 7%; 34% |
| 140 to 160 | 464,000 | 335,000 | 73,000 | 101,000 | 15%; 44% |
| 180 to 200 | 643,000 | 399,000 | 117,000 | 208,000 | 16%; 44% |

An earlier run, at 1155fdc0, had no standing nodes. It gave the agents 64 machines of 8 cores, and 64 allocators 32 of 6. The cap and every limit held, but 2.4 million leases lapsed, goodput was 0.43 with 9.3% of ballast and a slowest job of 0.33, and the giant never started. The servers were sent 1.72 million datagrams a second, and a round trip's p99 was 8.2 s.

## What that shows

- **The load still rises when the servers are slow.** A calm site would send about 140,000 datagrams a second, and this one sent over four times that. An unanswered node asks again, tries other servers, and probes every controller. A recount calls its whole feeder, and the leader orders one for each recount that is stuck and each server that seems down. That loop is the fault, and the cores are not.
- **A server here read about 35,000 to 40,000 datagrams a second on one core.** That is under a third of what [a bare echo](standing-nodes.md#the-roofline) manages on one machine. Twelve allocators therefore had room for about three asks for each node and second, and the simulator holds at 2.2. The simulator's servers do not stand still, though, and these lost up to two thirds of their time for 20 s. It is a guess that those pauses set the loop off.
- **The servers' cores were not measured in a calm state**, since there was none. In the second run's overload they used about 16.

My wrong guesses were that the sizing could go by the steady cost with a margin of two, and that the first failure was all the product's.

## The second question

Where does the time go at 125,000 nodes, and does the site come up, and recover, once slow servers lower its load? One machine cannot hold the agents, and no run has yet been calm enough to time its phases. So one run is made before the mends, with twice the allocators and agents' cores, and others after them.

The three steps that were proposed then have been taken: a simulation with servers that stall, a node that backs off, and no moves while most servers are late. One guess above was wrong. Only the leader has the telemetry, and the status may then have been asked of any controller, so some of the "lost telemetry" may have been no loss.

## The third question

Every earlier run [lost nearly all of its calls to standing nodes](bugs/calls-to-standing-nodes-were-lost.md), so none says where the time goes now. With the calls mended, which phases are still far from their limits at 125,000 nodes? And does every promise hold at peak, when the leader and an allocator lose power, the giant loses a node, the cap is cut to 80% and the jobs of a seventh of the nodes are cancelled?

One machine of 32 cores holds about 25,000 live nodes. It cannot cut one server's power, and it has none of the stalls of separate hosts that broke the leases before. The set-up is that of the last seven runs, so that the figures compare: 22 machines of 8 cores for agents, 24 of 3 for allocators, 5 of 6 for controllers, and one for the bench. It is held for one run before any further mend, and again after them.

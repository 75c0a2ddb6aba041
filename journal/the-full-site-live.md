# The full site, live

## The question

Can a dozen cores of servers keep 125,000 live, sealed nodes under 12,000 limits, through a giant's start and restart and through the loss of the leader and an allocator?

One machine of 32 cores cannot answer it. A packed agent and its simulated cards cost about 330 µs for each node and second, so the agents alone need 41 cores, and more while a giant's nodes hold leases. A process that is killed on one machine also closes its sockets and keeps its unsynced writes, which a loss of power does not.

The smallest set-up that answers it has 13 machines of 8 cores for the agents, one for the bench, and 12 of 4 cores for five controllers and seven allocators. Each server needs a machine of its own to lose power alone, and its cores are counted by what it uses.

# Where does the time go at scale, and what would meet the targets?

## The problem

Four figures had targets, and none had been measured since allocations, named limits and the corridor came in. [The results](../docs/results/scale.md#what-leases-cost) have them. This entry has the profiles.

## The server's own time

A round trip mixes the server's delay with the node's, and packed agents are the slower. So each server now counts the time from the kernel's stamp until the batch's replies have left. It counts datagrams that it drops too, since leaving out the late ones would hide the tail. An allocator serves no HTTP, and sends its nine counts to the controllers once a second. Pongs could have carried them, but go 40 times as often.

`splay bench` had never given its allocators the real-time priority that the product's have. It does now. An allocator gives that priority up at half of a core, which 1,200 nodes of the gigawatt site take. So the target of 5 ms holds only for a lightly loaded one.

## A request

This is one allocator of 2,592 sealed and wired nodes, at 30 µs a request.

| part | share |
|---|---|
| sending, with loopback's delivery | 29% |
| the leveller, whose offers no sealed node follows | 18%, of which its plan is 12% |
| opening and decoding; encoding | 9%; 3% |
| the corridor's keeper | 7% |
| the timers' round | 6% |
| receiving | 4% |

Planning every 50 ms, and not every 10, was tried on the plain site, in three turns on a busier machine. It took a request from 26.2, 28.4 and 27.7 µs to 23.5, 24.1 and 24.2, beside an echo of 11.2, 10.5 and 10.9. That is 2.2 times the echo, so it is not enough, and it was not kept. The target would take that, a flat codec, another cipher and a single worker together, which in an earlier trial gave 1.4 times the echo and a longer tail.

All 45 servers of the full site were also run on one machine, with its 145 feeders but only 12 nodes on each. Each allocator took 15% of a core for under 300 requests a second, so that is the price of the talk between servers. They filled the 10 cores and leases lapsed throughout, so the run shows nothing else.

## The state's loop

`leader.placed` is over nine tenths of the leader's periodic work. In a trial, the state kept that sum in each feeder's tally. The longest steady turn at 250,000 nodes then fell from between 120 and 272 ms to between 6.7 and 10.5, in three runs. On a site with a swing budget, `leader.obstacle` also reads every node each 400 ms, which the benchmark does not cover.

## An agent and its guard

They took 1.06% and 0.43% of a core, in 188 and 89 wake-ups a second. That is 54 µs for each, on this busy virtual machine, and 58% of it is the kernel's. The agent's own decisions are about an eighth.

A renewal needs four wake-ups: the timer, the reply, the guard's order and its status. At 13 renewals a second, with ten more readings, that is 62 wake-ups, or 0.33% of a core. So the pair is at 4.5 times its roofline. The clearest waste is the file of energy counts. It is rewritten twice a second, which is 9%, by ordinary system calls, which [wake the runtime's monitor](agent-cpu.md), and that is 16%. Those two alone would not halve the cost, and nothing was tried.

## A controller's restart

A follower took 15 s at 250,000 nodes with a million jobs queued. Of its processor time, 36% decodes the snapshot and indexes it, 25% builds the admitter, and 18% is the collector's. The first two run one after the other on one goroutine. Building the admitter only once the controller is ready should save a third. That was not tried.

# All but one of each round's calls to standing nodes were lost

**How it showed.** An independent tester (a model) found this on real processes with simulated accelerators, and no fault. On 48 standing nodes three cuts took 4.3, 2.2 and 3.5 s, and `splay cap` called up to 364 kW of sound nodes silent. On 6,912 nodes four cuts and two kills caused 263 recounts, against 96 with a trial patch.

**The cause.** `sendCalls` sealed every call in one buffer, and `Sender.Queue` kept only a pointer until `Flush`. So every node was sent the last node's datagram, and could not open it. The server had already ended each node's leave, so it took the node for silent 700 ms later.

No test saw it for three reasons. The only test of calls on real sockets had one node. The simulator does not run this code. And a lab's delay copies each packet, so only a run with no added delay had the bug. **Every live figure of a standing site up to 0.6.0 was taken with it**, and this journal's "the calls seem to gain little" was this bug.

**The fix.** `Queue` now copies the datagram into memory that the sender keeps. The tester's patch gave each call a buffer of its own, which is one line. We did not take that, since the rule that was broken would still have bound every other caller. The packed agents already had a copy of their own for the same reason, and that is gone. A delayed packet and a prompt one are now both copied, so the lab no longer differs in this.

**The cost.** One copy of at most 1,400 bytes for each datagram, and no allocation once the sender has grown. Calls that arrive are answered, which the tester measured as 16,500 replies a second where there were 13,800, on 10,368 nodes under constant reads.

**The test.** `TestEachCallOfARoundReachesItsOwnNode`, with the planted bug `calls-share-a-buffer`.

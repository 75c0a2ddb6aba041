# An allocator's death after a few stalls lapsed all of its standing nodes

**How it showed.** Every live run of 125,000 nodes left some unanswered for 2 s. An independent tester (a model) traced one cause on 10,368: after three pauses of 0.35 s, the next death lapsed all 1,728 nodes of the dead allocator.

**The cause.** Stalls excuse a silent server for up to 3 s, and leave lasts 2 s. The standby answered every ask meanwhile, and the node discarded those answers, since all that it could take from them was a lease. A search of all the faults together then found four more causes.

- A server's pace outlasts a stall by ten seconds or more, and lengthened a node's waits until its leave had room for one repeat.
- A standby that had a pace turned those nodes away, and one that had itself stalled was still named.
- A server took the nodes that had asked during its own pause for silent. A cut then lowered their feeder's allocations to nothing.
- After a cut, cards read over the new allocation for a moment, and their node took a lease that the next stall ended. At full size each cut put 20,000 to 29,000 nodes on leases, and lapsed 340 to 750.

**The fix.** Any server that has a majority prolongs a node's leave, and the node's repeats fit the leave that is left. [The design's entry](../leave-from-any-server.md) has the rest, and what each part gains.

**The cost.** Where allocators lose two fifths of their time, a simulated node sends 1.9 datagrams a second, where it sent 1.7. A node that dies while its server stalls is noticed up to 3 s later. A server gets no feeders back for 10 s after a stall or a restart.

**The tests.** `TestStandingNodesKeepTheirLeasesWhenAnAllocatorDiesAfterStalls`, `TestNoStandingNodeLapsesUnderTheFaultsAtPeak`, and one for each rule in `internal/lab/sim/peak_test.go` and `internal/power/lease/backoff_test.go`.

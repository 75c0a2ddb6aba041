# Nodes at their floors beside a primary that they could not reach

Found by an independent tester (a model), in two forms. One node of ten could not reach its primary, and stayed at its floor after the next recount. And when the allocators' port for nodes was firewalled, every node stayed at its floor, though all reached the controllers. In both, everything showed as ready.

**Cause.** Only a primary takes watts into a new epoch. The leader replaced a primary only if over a tenth of the nodes had strayed, and only with another allocator.

**Fix.** A feeder also moves when any node has been served elsewhere for 1.5 s, which is less than a recount waits for it. The feeder avoids that server for a minute, and tries up to three others. If no allocator will do, a controller takes the feeder: on a site of up to 2,000 nodes, or if no node reaches the allocator. The allocators are tried again each minute, which lapses no lease but costs a few recounts.

We did not have the primary lend watts to the standby, since the node would still lose them at every recount. So a node still stays at its floor if no one server is in reach of it and of all the rest of its feeder.

**Tests.** `TestAFeederLeavesAPrimaryThatOneNodeCannotReach` and `TestControllersServeNodesThatReachNoAllocator`.

## Lending was then tried

`TestNodesThatHaveNoServerInCommonKeepTheirWatts` shows what is left, and is expected to fail. A developer (a model) built a prototype in which the primary lends an even part of its pool to each server that has strays, as a total that only grows within an epoch. It ran for three simulated minutes on the allocator's model, with 40 nodes of which three each missed another controller.

| cap | part of the time with one of the three at its floor, without loans | with loans |
|---|---|---|
| slack, or tight with demand that comes and goes | 93% | under 1% |
| tight, with every node busy | 100% | 100% |

The marked test passed, but the prototype was not kept. A stray still lost its lease once a minute, because only a primary takes watts into a new epoch, so its job would rise and fall where it now stays low. Under a tight cap the pool is empty, and the primary's level knows nothing of the strays. A whole fix needs both: a standby that counts for the primary in a recount, and one level across two servers. The first changes the rule on which the cap rests, and the bug errs on the cap's safe side.

# Former members ran as a second cluster

[A third design](../rolled-back-controllers.md) is in the product. This file has the two that failed.

**The fix below was built twice, and undone both times.** The second form is 78a04bac. It passed the simulations, 1,000 seeds of each fault search and the tests of real processes. An independent tester (a model) then showed these on real processes, the first three in plain use:

| what happened | cause |
|---|---|
| After a cold start in which most agents had another `base_w` or `mode`, the site never came up. | Such an agent enrols before it asks for a lease, and an enrolment waited for the witnesses. |
| A controller's restart while many new nodes waited for room stopped the whole site. | Those nodes counted among the witnesses, and had no credential yet. |
| With most nodes declared off, a restart of one second killed every job with `--requeue-after`. | The wait never ended, and a waiting leader keeps no such job alive. |
| The fork remained if the nodes could not store the list of controllers, or if a site had only added controllers. | A node counted as aware once it used a list. Added voters alone can be a majority, which the argument had missed. |

The leader also refused every cut while it waited, and went on lending: a node rose from 5 kW to 15.5 under an outage cap of 15. Wedging a site on an ordinary restart is worse than a fork that takes old images and a partition, so the older rule is back, as that tester advised. The simulator could show none of this, since its nodes never enrol and know every membership at once. A third attempt should count an enrolment as a witness, leave out nodes with no credential, hold back promotions too, and keep jobs alive during the wait. The rest of this file describes the undone fix.

**Found by** an independent tester (a model). [An earlier fix](former-members-took-jobs.md) refused only jobs, and only if the images were over 90 s old. Such controllers still gave fresh answers, took caps and tokens that were then lost, and lent watts to the nodes that had missed the removal.

**Cause.** Controllers that all start again cannot tell a power cut from their own replacement, and nothing made the nodes know it for them.

**Fix.** There are two rules, whose quorums of nodes meet.

- A voter is removed or moved only once over half of the nodes have shown a server that they have stored the present membership.
- After a cold start the leader stores nothing, and no controller gives a fresh answer, until half of the nodes are heard or the operator has run `splay controllers trust-disk`. With no entry there is no new epoch, and so no loan, no start and no fence.

A start is cold if most voters have restarted since the cluster last worked. Each process knows that of itself and says so in its messages, so no clock and no disk takes part. This replaces the flag in the state, and the entry that an idle cluster wrote every 30 s.

**Rejected on paper.** To keep the exemption for short outages, a removal would have had to take 90 s. To need only one witness, a removal would have had to reach every node, which a large site never can.

**Wrong guesses.** The first version had a waiting leader do nothing at all. Its servers then did not know that the site was sealed, and restarted agents dropped 149 kW of simulated ballast. It also kept `splay up` from starting again, since that made a strict read before it let its agents run.

**The first attempt was undone** (aca05dc6 to 88cd1c25), for four reasons.

| reason | what it turned out to be |
|---|---|
| Two simulations judged 12 acknowledged jobs lost. | The jobs were there. The audit after a run restarts the controllers while the nodes stand still, and took their wait for a loss. It now gives the operator's word, and then reads as before. |
| Seed 1938 of `TestRatedSearch` left a feeder at 698 W of 959 W. | The wait ended in the first 10 s, and the feeder was still short at 310 s. Its part of the budget is about one job's swing, as in the [known stall of coarse feeders](../coarse-feeders.md). The wait changes the course of each seed that has a cold start. This one passes since that stall was mended. |
| A cut is refused during the wait. | That stays. A cut that former members acknowledged would be the worst change to lose. The refusal names `trust-disk`, and the nodes are on their allocations meanwhile. |
| The quorums did not meet after `splay nodes down`. | Nodes that were off during a removal could later be the former members' witnesses. Both counts now include them. |

**Cost.** If most controllers restart while over half of the nodes are silent or off, the site stays as in an outage of the controllers until `trust-disk`. A removal or a move is refused while half of the nodes are silent or off.

**Still open.** Images that expect no node to call have no witnesses: those from before any enrolment, from a restore's hold, or with every node declared off. Only an operator's word at every such start would mend that, and a new site's every restart would need it. The quorums also fail to meet if half of the image's nodes missed the removal, which takes a site that has since grown or lost them, or nodes that are put back too.

**Tests.** `TestFormerMembersThatNobodyReachesAreNoCluster` asked that they elect no leader, in a rig with no nodes, which no design can meet. It now asks that none of them counts as witnessed. `TestANodeStopsFormerMembersThatComeBackFromImages` had expected a strict read from them, and now expects a refusal. `TestARemovalAndAColdStartWaitForSilentNodesOrAnOperator` runs on real processes too, and `internal/cluster/controller/awakening_test.go` has the rules. `TestFormerMembersThatExpectNoNodeAreNoCluster` there shows what is open.

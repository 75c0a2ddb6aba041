# Open: former members run as a second cluster

**The fix below was built and undone.** It is in aca05dc6, 99170ea7, 498cae07 and 88cd1c25. With it, `TestASealedSiteSlowsProtectedJobsLast` and seed 21 of `TestCurtailmentSearch` each judged 12 acknowledged jobs lost after an outage. That was not traced, and may be only a verdict that cannot read controllers which wait. The fix also refuses a cut of the cap while they wait, which an ordinary power cut can bring about. Both must be settled before it returns.

**Found by** an independent tester (a model). [An earlier fix](former-members-took-jobs.md) refused only jobs, and only if the images were over 90 s old. Such controllers still gave fresh answers, took caps and tokens that were then lost, and lent watts to the nodes that had missed the removal.

**Cause.** Controllers that all start again cannot tell a power cut from their own replacement, and nothing made the nodes know it for them.

**Fix.** There are two rules, whose quorums of nodes meet.

- A voter is removed only once over half of the nodes have shown a server that they have stored the present membership.
- After a cold start the leader stores nothing, and no controller gives a fresh answer, until half of the nodes are heard or the operator has run `splay controllers trust-disk`. With no entry there is no new epoch, and so no loan, no start and no fence.

A start is cold if most voters have restarted since the cluster last worked. Each process knows that of itself and says so in its messages, so no clock and no disk takes part. This replaces the flag in the state, and the entry that an idle cluster wrote every 30 s.

**Rejected on paper.** To keep the exemption for short outages, a removal would have had to take 90 s. To need only one witness, a removal would have had to reach every node, which a large site never can.

**Wrong guesses.** The first version had a waiting leader do nothing at all. Its servers then did not know that the site was sealed, and restarted agents dropped 149 kW of simulated ballast. It also kept `splay up` from starting again, since that made a strict read before it let its agents run.

**Cost.** If most controllers restart while over half of the nodes are silent, the site stays as in an outage of the controllers until `trust-disk`. Even a cut of the cap needs that first. A removal is refused while half of the nodes are silent and not declared off.

**The limit.** If half of the nodes that the images list are put back too, or have heard no controller since, then the site is as it was on the day of the images. It must start after a power cut on that day, so it starts. The same holds for images with no node, or from a restore's hold, where the operator's own confirmation is the check.

**Tests.** `TestFormerMembersThatNobodyReachesAreNoCluster` asked that they elect no leader, in a rig with no nodes, which no design can meet. `TestANodeStopsFormerMembersThatComeBackFromImages` had expected a strict read from them, and now expects a refusal. `TestARemovalAndAColdStartWaitForSilentNodesOrAnOperator` runs on real processes too, and `internal/cluster/controller/awakening_test.go` has the rules.

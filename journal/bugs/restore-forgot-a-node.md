# A restore overlooked a node that was newer than its backup

**Found by** an independent tester (a model), on real processes.

**How it showed.** A node was enrolled after a backup, which was then restored. `splay cap confirm` succeeded, and the site drew more than its cap by that node's floor. A job that the node still ran got a second attempt on another node.

**The cause.** A node's key depends on its era, which only its record has. So the restored cluster could not tell the node's requests from forgeries, and the node could not tell the cluster from one that was down.

**The fix.** A node that nobody serves hails its controllers every second, with a datagram that carries its era in the clear and is sealed with its key. A restored controller that is in touch with a majority, and has no record of that node of an earlier era, disowns it. The node stops its tasks, and hails all of that cluster's controllers from then on. `cap confirm` and `release` listen for 2.5 s, and refuse while such a node calls. A node that enrols while the queue is held is unsettled, so the backup's jobs also wait for the grace period of its old tasks.

| option | verdict |
|---|---|
| Count any request from an unknown id, as `splay remove` does | Anybody who can send a datagram could hold the site at its floors. |
| Try the backup's era on requests that do not open | It would cover agents of earlier releases, but not a node that enrolled after an earlier restore of the same backup. A request has no name to show either. |
| Have the node call the API with its token | Every node would open a TLS connection every second or two of an overload. With a back-off, the confirmation would have to wait a minute. |
| Take the node back in by itself | A node that was revoked or removed would come back with it, and a floor that does not fit would still need a refusal. |
| Hail | Chosen. |

A second founding disowns nobody, since it has no job that could run twice and may be a mistake that a restore then mends. `--force` exists because a stolen node's key must not hold the site down for good.

**The cost.** Each of the two commands takes 2.5 s. A node with no lease sends one more datagram a second, which a controller of an earlier release logs as misaddressed.

**The tests** are `TestARestoreWaitsForANodeThatIsNewerThanItsBackup`, `TestANodeThatARestoreForgotStopsItsTasks` and `TestANodeOfAnotherClusterHoldsUpNoRestore`.

**Without [a wiring](../credentials.md)** no fix is possible for a node that is silent during the restore: the cluster holds exactly what it would if the node had never existed. That node stops its tasks once it is heard, and the controllers' logs name it. `TestARestoreWithNoWiringKnowsOfASilentNewerNode` shows it. Agents of earlier releases do not hail.

**A node with many dead addresses was missed.** An independent tester (a model) had 6 of 48 confirmations accepted, because a node hailed one address a second and the controller listens for 2.5 s. An unserved node now hails every address each second, which costs a datagram for each. `TestAnUnservedNodeHailsEveryAddressAtOnce` shows it.

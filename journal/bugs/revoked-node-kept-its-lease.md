# A revoked node went on getting leases

**Found by** an independent tester (a model), once in 20 recorded storms, and then repeated by another. One follower lost its connections to the other controllers, or its disk stalled, while its datagrams still passed. A node got 150 renewals in the 15 s that began 3 s after `splay nodes revoke`.

**Cause.** Leases must not depend on a disk, so the lease book travels with the pongs. The list of nodes comes only from the log. The node tried each server in turn, and stayed with the one that had not applied its revocation.

**Fix.** A controller that has been behind another for 200 ms fetches the pages that allocators fetch, and stops serving the nodes that those list as gone. No message or format is new.

| other option | why not |
|---|---|
| A controller that lags gives no leases. | When most disks stall, a follower can stay one entry behind for good, and every node would lose that server. |
| The book lists the revoked nodes. | The list has no bound, and needs a new format. |

**Cost.** A controller that lags fetches what changes meanwhile. It still serves a revoked node for those 200 ms and a round trip.

**Test.** `TestAControllerWhoseLogHasStalledServesNoRevokedNode`.

# Nodes of two old clusters with one key shared their credentials

An independent tester (a model) found it in the source, and it was a known issue.

**Cause.** A node's token and datagram key follow from the cluster's key, its id and its era. A cluster that 36032d4 or earlier founded has no era.

**Fix.** From format 4, such a node that enrols again with its secret is given a credential of an era that follows from that secret. Both credentials count until it enrols with the new one, 10 s later, and then only the new one does. A controller can work that era out from any backup, so a restore from before the trade still serves the node. The era is lower than any founding's, so a restore still knows a node that it has forgotten.

| option | why not |
|---|---|
| Change the record as the credential is issued | A lost answer would lock the node out. |
| A random era | An older backup would not know it. |
| Bind only the token | The datagram key would still be shared. |

**Cost.** Each such node enrols twice more. A copy of its disk from before the trade needs `splay agent renew`. A node whose agent is not upgraded keeps the shared credential.

**Test.** `TestNodesOfTwoClustersWithNoEraHaveTokensOfTheirOwn`. The trade and a restore were also run once on real processes, on a cluster that 36032d4 had founded, and the trade cost no lease.

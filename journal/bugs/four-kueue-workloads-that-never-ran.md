# Four ways in which a Kueue workload never ran

**Found by** an independent tester (a model), beneath a real Kubernetes and Kueue.

| how it showed | cause | fix and cost | test |
|---|---|---|---|
| A StatefulSet that needed two feeders was called too large, and its replacement pod started on a feeder with no watts. | The webhook chose pods by a label that Kueue gives those only later. | It chooses them by Kueue's gate. The manifest must be applied again. | `TestKubernetesWorkloadIsDividedAmongFeeders` |
| A pod of 8 was kept to a node of which Kubernetes offered 7. | The planner counted every accelerator that splay had in service. | The check lists the nodes that offer fewer, up to 16,384 of them. Only leaving out a node that is too small for a pod would have missed one that is partly in use. | `TestAWorkloadIsNotKeptToAcceleratorsThatItsSchedulerCannotUse` |
| A replacement pod stayed at the gate while the old one was terminating. | The old pod used the gang's whole reservation. | The claim grows by the pods that are being deleted, once they have replacements. | `TestAPodIsClaimedBesideTheOneThatItReplaces` |
| Two pods of 4 and one of 8 were all kept to two nodes, and the small ones took one each. | A reservation cost later gangs only its accelerators. | Each of its members costs them as much as one of their own. So a gang may wait a moment for an earlier one to land. A new leader does not know the sizes in its predecessor's reservations. | `TestALargePodIsNotKeptToNodesThatSmallOnesMaySpreadOver` |

# Four more ways in which a Kueue workload never ran

**Found by** an independent tester (a model), beneath a real Kubernetes and Kueue. [Earlier fixes](four-kueue-workloads-that-never-ran.md) had caused the first three.

| how it showed | cause | fix and cost | test |
|---|---|---|---|
| While one pod was terminating on a full site, no other pod of its Job was replaced. | The claim grew by the terminating pod, and nothing was placed until all that growth had watts. | What the reservation already has is placed first. | `TestAPodFindsItsGangsWattsThoughTheClaimCannotGrow` |
| Four pods of 1 that lacked a volume kept a Job of 8 off an idle feeder of 32 for ever. | Each pod on its way cost later gangs a whole member, with no limit in time, and by the smallest size anywhere in the pool. | That cost is now counted gang by gang, and for 15 s. Pods that land later than that can spread over nodes which another gang was given. | `TestPodsThatNeverLandShutNoLargerOneOut` |
| A group of 8, 1 and 1 stayed at the gate of an idle site. | Its own small pods were counted against its large one. | A gang spoils nothing for itself. | `TestAGangsSmallPodsDoNotShutItsLargeOneOut` |
| Pods of 8 and 4 waited beside an idle node and one with 7 free. | Every node was rounded down to the largest pod. | Unequal pods are fitted to the nodes one by one. | `TestASmallPodMayUseANodeThatIsPartlyBusy` |

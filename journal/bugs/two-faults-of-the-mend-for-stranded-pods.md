# Two faults of the mend for stranded pods

**Found by** an independent tester (a model), beneath a real Kubernetes and Kueue. 4e61145a had caused both.

| how it showed | cause | fix and cost | test |
|---|---|---|---|
| A pod with a local volume was replaced, and sent away from its own idle feeder. | With no selector it could go anywhere, and was given the cell with most watts. | The pool that holds its reservation is filled first. | `TestAPodIsReplacedInThePoolThatHasItsWatts` |
| A stream of small Jobs whose pods never landed kept an older one off an idle feeder. | Each was let pass, and renewed the 15 s for which its pods count as on their way. | Those behind a gang that waits only for landings wait too, for up to those 15 s. Their reason then names the ramp. | `TestYoungerPodsThatNeverLandDoNotRenewAnOlderGangsWait` |

# Faults of power that had no test, and are left open

**Found by** a reviewer (a model), in caveats of the manual. Each now has a row in the known issues and a test that shows it. The figures are simulated. No fix was built for this entry.

| fault | as the test shows it | why it is left |
|---|---|---|
| A job that started on another's measured draw gives way for as long as that one has grown. `TestAJobThatStartedOnAnothersWattsKeepsTheLeastLevel` | 762 W of 1,000 W | Admitting at the stated level ends it, and [took the goodput from 0.766 to 0.531](../admission-by-draw.md). It would also withdraw the promise that jobs count as measured. The other way is to stop a job that has not agreed to that. |
| Other feeders take seconds to cover a silent node's peak. `TestOtherFeedersCoverASilentPeakBeforeItsLeaseEnds` | 500 W over a cap of 9.6 kW, with the test's own leveller | They learn of the silence only after the lease has ended. Every feeder would have to keep one peak unlent at all times, and two silent nodes would defeat that. |
| A ramp that begins at once takes its first step from a sealed rack's protected jobs. `TestAProtectedJobKeepsItsPeakThroughARampsFirstStep` | 1,838 W of 2,000 W | Their ceilings are pinned by a later entry than the step. The step's own entry would have to pin them. |
| A protected job loses its loans beside a silent neighbour in its rack. `TestAProtectedJobKeepsItsPeakBesideASilentNeighbour` | 1,054 W of 2,000 W | The neighbour counts at its peak. Only a raised ceiling would stand, and the limit would then rest on that neighbour's obeying. |

A job can also start between a card's fault and the arrival of its node's report. No test was added for that: the job is then slowed just as if the card had failed a moment after the start, which no design prevents.

Two older rows ask opposite things. `TestNoJobStartsBesideASilentPeakThatNothingCovers` wants a job to wait for a silent node's peak, and `TestOneDeadNodeDoesNotKeepAJobOffAnIdleSite` wants one to start that would leave such a peak uncovered. [Both ways were built](../the-cap-comes-before-the-least-level.md#peaks-that-nothing-can-cover), and each breaks two other tests.

# A job started on loans that nobody could make

**Found by** independent testers (models), in two forms.

- On real processes, two of a rack's four nodes were declared off. A job on another stayed at 306 W a card, where the least level was 350 W, while the rack drew 8 of its 19 kW.
- In simulation, a job that started on a feeder which rested for a slow network had 849 W of 1,000 W.

**Cause.** Admission counts all the watts under a limit, and most of those reach a job as loans. A node that is off makes no promise, and so lends no slice. A resting feeder lends nothing.

**Fix.** In a pool that has such a node, the leader raises the ceilings of the nodes whose jobs need more than a slice, as it does on a sealed site. That takes about 3 s from the job's start.

A feeder's primary now says whether it would rest whatever its jobs needed. If so, and an equal share is under the least level, its nodes take no ordinary job with accelerators, from splay's queue or another scheduler's, and the job's reason says why. A feeder that rests only for silent peaks is left out, since a job's start can itself end that rest.

**Wrong guess.** I first let such a node offer as many accelerators as its allocation could keep at the least level. A job on four of eight still had only 848 W in simulation, since a resting feeder offers one level for each accelerator, however few are busy. That design also kept protected jobs out, which need no loan.

**Cost.** On a site that dense, ordinary jobs wait for as long as the network is slow or the server is overloaded, and for 10 s after most of a feeder's gangs have had a silent member. A lower least level ends the wait. Jobs beside nodes that are off get the least level, and not all of the idle slices.

**Left open.** A sealed site whose corridor is narrower than its jobs' loans. The mend is [an allocation for each node's needs](../the-cap-comes-before-the-least-level.md), which would also end the wait. It is not built.

**Tests.** `TestAJobBesideNodesThatAreOffHasTheLeastLevel`, `TestAJobThatStartsOnASlowNetworkHasTheLeastLevel` and `TestAGangWaitsForALoanThatItsFeederCannotMake`.

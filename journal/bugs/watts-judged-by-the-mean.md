# Admission judged a job's watts by the site's mean accelerator

An independent tester (a model) set caps that power five accelerators on each of two feeders, and submitted a job of eight, which lies on one node. It was accepted, could never start, and kept a job of one waiting on the empty site. On a site of two models, a job that fitted on the cheaper one was refused.

One figure decided refusals, parking and the failing of jobs that no longer fit: the caps' watts divided by the mean need of all accelerators, whatever their model, feeder or mode, and whatever the job's shape. Placement had a different idea. It chose nodes for their spread, gave up if they needed too many watts, and reported a lack of watts when feeders' caps spread a split job over many nodes, so the wait for compact room never ran out.

Now `Supply.Pack` finds the placement that needs the fewest watts. The applier asks it of every node, parking asks it of the nodes that are up, and placement falls back on it. Another scheduler's room is counted in the accelerators that need most. The applier's new rule waits for version 2. Until then a job that cannot be powered may still be accepted, but holds nobody back.

It costs a pass over the kinds of node for each submission while a cap binds, and other schedulers get less room on a site of unlike accelerators.

`TestPackFindsAWayWheneverThereIsOne` compares it with an exhaustive search. `TestEveryJobThatIsTakenStartsOnAnEmptySite`, `TestAJobThatNoFeederCanPowerIsRefusedOrHoldsNobodyBack` and `TestAJobOnCheapAcceleratorsIsNotJudgedByTheMean` show the bugs.

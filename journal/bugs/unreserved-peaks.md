# Peaks that the cap did not cover

An independent tester (a model) found that a node in the shadow with `peak_w: 500` reserved 500 W a card and set no limit, so it could draw 6,100 W under a cap of 5 kW. A model that read the source found that `splay calibrate` reserved nothing, and that `splay unlimit` raised the limits before it asked for room. The tester also found that a `splay floor` which was still opening the driver floored the cards after `unlimit` had succeeded.

**Fixes.**

- In the shadow a node's peak is its cards' default limit, or the site's own if that is higher. So the peak may now change with the mode, once every controller is upgraded. Refusing `peak_w` in the shadow would not have covered the site's own limits.
- `calibrate` has the controllers put an enrolled node into the shadow first, and is refused if they cannot. The node's record does not change, so its next agent checks in as before, however calibration ended. It now needs the controllers.
- `unlimit` floors the cards, waits up to 5 s for the reservation, and only then raises them. It still goes on without one, because it is the way out when splay has failed, and it says so.
- `floor` looks for the mark of `unlimit` under a lock, whose holder `unlimit` ends.

**Tests.** `TestTheCapCoversWhatStandInCardsCanDrawWhenSplayDoesNotLimitThem`, `TestANodeInTheShadowMayHaveAnotherPeakThanWhenItIsGoverned` and `TestAFloorThatIsUnderWayLeavesAnUnlimitedNodeAlone`.

## What that brought in

A model that read the source found two faults, which repeated with stand-in cards. Both commands enrolled the node with no model and no bad cards, and so erased them from its record. And a node that was being calibrated counted as another scheduler's, so a job that needed it was refused as never fitting.

An enrolment now says that it comes from a command, and the controllers keep what only the agent knows. For `calibrate` the record also keeps the node's usual hardware, and a job is refused only if it would not fit with that node back. This is one more optional field, from format 2. The tests are `TestANodeOfStandInCardsIsKnownAndAwaitedWhileItCalibrates` and `TestAJobWaitsForANodeThatIsBeingCalibrated`.

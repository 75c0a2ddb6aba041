# A cut waited for good beside sensors that read low

**Found by** seed 1476 of `TestWiredSearch`. All figures are simulated.

**How it showed.** A lowered limit of the wiring was not in force 20 s after the faults had ended. The sensors read 30% low, as the nodes had declared that they might.

**Cause.** The jobs were held at their floors of 900 W and read 630 W. That is under 0.8 of the limit, so they did not count as computing. It is also under the floor, so no probe could test them, and at that speed they hardly ever rested, so they showed no cycles.

**Fix.** A reading under 0.8 of the limit counts if the card's throttle flag is set and the declared error explains the reading. With the default error of 5% no reading is both. A card with no usable flag still waits.

**Test.** `TestACutIsConfirmedBesideAJobAtItsFloorWhoseSensorsReadLow`. It also shows that a job which draws just under its floor stays unseen.

**What the first two fixes showed.** One believed the flag at any reading that could be the limit's, and the other at any such reading near the floor. Both confirm cuts a little sooner with sound sensors too, and both moved seed 1198 of `TestCurtailedSearch` into the open bug of [slow climbs](../coarse-feeders.md). Its feeder had 786 W of a share of 1,110 W after five minutes, which is past the search's own bound. The narrower fix leaves that run as it was and does nothing for the climb, so any later change may meet such a seed again.

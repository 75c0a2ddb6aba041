# Curtailments miscounted a waiting newcomer

**Found by** an independent tester (a model), on real processes with simulated accelerators. A machine that enrolled while 47 kW held took a sealed site to 48.9 kW, which was shown as met. And a curtailment of 100 W with no notice, while a newcomer waited, took 10.1 kW at once under a grid's limit of 4.

**Cause.** The newcomer's idle draw was taken only for a cut that had yet to come into force. And the line that each node follows by itself gave the newcomer a floor and a share.

**Fix.** An enrolment raises what is in force under a curtailment that holds by the idle draw, which makes it a cut again. The line counts a waiting machine at its idle draw, and is lowered once that has its floor, as for any node that enrols after the order.

**Cost.** Such an enrolment lowers the others by its idle draw at once, whatever the grid's limit.

**Left open.** Under a plain cap the room is still made in steps. [A later entry](a-newcomers-idle-draw-passed-a-cap-shown-in-force.md) tried the same mend there.

**Tests.** `TestACurtailmentThatHoldsMakesRoomForANewcomersIdleDrawAtOnce` and `TestACurtailmentWithNoNoticeTakesOnlyItsOwnWattsWhileANewcomerWaits`, which were seen to fail without the fix.

# Nodes that had lost their power were filled faster than the budget

**Found by** a developer (a model), who listed it as a known issue. All figures are simulated.

**How it showed.** Twenty nodes came back from a loss of power, and the draw rose by 7.8 U.

**Cause.** Under the default budget the leader refilled such nodes in 12 s on purpose, and told their feeders to rise outside their bands.

**Fix.** That exception is deleted, so they fill as an empty site does, by 2.5 U. The leader no longer counts their idle draw as a rise that starts must wait for. While one feeder's new jobs are near their floors, where no band can hold them, the leader keeps 0.28 of the budget for the other feeders.

**Cost.** The refill takes minutes where it took half of one. Over the four minutes after the return, the 20 nodes have a goodput of 0.64 and burn no ballast. Half of a site of gentle jobs regains only about 45 of 480 kW a minute, and its jobs run near their floors meanwhile.

**What failed.** Without the room for other feeders, that gentle site swung by 3.15 to 3.7 U, and with 0.2 of the budget by up to 3.04 U. It is now 2.86 to 2.94 U on five seeds, which is little margin. Starting no job while others were at their floors gave 2.15 U, but the referee failed those runs, and the slowest job's speed was 0.14.

**Tests.** `TestNodesThatLostPowerAreFilledAgainWithinTheSwing` was expected to fail until now. `TestNodesThatLostPowerAreFilledAgainBesideOthers` replaces the test that asked for the half minute.

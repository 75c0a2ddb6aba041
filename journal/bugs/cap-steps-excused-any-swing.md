# Small steps of a cap excused any swing

**Found by** an independent tester (a model), on real processes with simulated accelerators and in the simulator.

**How it showed.** A program set the cap to 158 or 160 kW every second, and then every job stalled with ballast off. `splay swing` called 89 kW "over the budget but excused", and the alerts' bound was as wide. `splay sim` allowed 90 kW for the cap and exited with 0.

**Cause.** Both judges added up the size of every step in the window.

**Fix.** A cap is allowed the sum of its steps or their range, whichever is less, so no allowance has grown. On a live site each cap has its own range. The leader hands on the steps that widen a range, up to 512, and only a sum for any more. A run's verdict made the same mistake with a lock of the same jobs or a fault of the same nodes that came twice, and now counts those once.

**Not chosen.** One signed sum over all caps needs no list. But a cut of one feeder beside a raise of another would cancel in it, although the cut moves the draw at once and the raise only on the ramp.

**Cost.** The leader's advice is a few bytes longer for each step that it hands on.

**Tests.** `TestCapsAreAllowedTheirRangeHoweverOftenTheyMove` and `TestTheStepsOfManyCapsAreHandedOnInBoundedRoom` in `internal/power/telemetry`, and four cases of `TestEachCheckCanFailAndEachExcuseHolds` in `internal/lab/record`.

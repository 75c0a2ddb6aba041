# One named limit's ramp kept every other from coming into force

**Found by** an independent tester (a model), on real processes.

**How it showed.** One rack followed a ramp of ten minutes. Another rack, which shared no limit with it, was lowered. Its accelerators obeyed at once, and it was not in force until the ramp ended.

**Cause.** Nodes confirm only the site's latest slices, and take 1.5 s to. The ramp made new slices each second.

**Fix.** While some other order on a named limit is unconfirmed, such a ramp takes a step every 5 s. The nodes follow the line by themselves meanwhile, and the step that reaches the curtailment's figure is never put off.

| option | why not |
|---|---|
| Confirm each rack's slices on their own. | It is the whole mend, and would let ceilings rise during a ramp. But it changes the protocol that keeps the named limits, with its holdouts and raises. Not built. |
| Always wait for the confirmation before the next step. | Every ramp's steps would double, to serve a rare order. Not run. |

**Cost.** While an order waits, the ramp's slices move in steps five times as large.

**Test.** `TestANamedLimitComesIntoForceBesideAnothersRamp`, on the way down and up, sealed or not.

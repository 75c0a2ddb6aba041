# A rack's cut was called in force when a later order was

**Found by** independent testers (models). `splay wiring cap r1 3kW`, which was under the floors, printed "in force" because another operator ordered 20 kW while it waited. A dry run of a wiring was also refused for a curtailment that was over.

**Causes.** The wait compared what was in force with the limit's present cap, and not with the caller's. The dry run's command had no time, so every curtailment was still to come.

**Fix.** The caller's own figure, or its own wiring, must be kept by what is in force. A trial has the site's time. Neither costs anything.

**Tests.** `TestACutThatALaterOrderReplacesIsNotCalledInForce` and `TestADryRunPassesOverACurtailmentThatHasEnded`.

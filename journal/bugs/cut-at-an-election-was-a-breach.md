# A cut at an election was called a breach

An independent tester (a model) found this on real processes with simulated accelerators.

**How it showed.** The leader died, and the cap was cut at once. For a minute, `splay swing` called the ordered fall "12.4 kW, OVER the budget", and named no allowance.

**Cause.** A step of a cap is the difference between two samples. A new leader had no caps to compare its first sample with, although it had inherited the draw from before the cut. The same went for a feeder's cap, and for an order that came after the last leader's last advice.

**Fix.** The minute that is handed on ends with the caps that its last sample saw. The new leader compares its first sample with them, unless they are over a minute old, when no draw from before the change is left to judge.

**Cost.** Up to 4 bytes for each feeder in the leader's advice. A leader of the last release hands on no caps, so nothing is allowed for a cut at its death.

**Test.** `TestACapThatChangesAtAnElectionIsAllowedFor`.

# Plain use passed a grid's limit on a sealed site

An independent tester (a model) passed a limit of 4 kW in 5 s in three ways, on four simulated nodes.

**A new node: 18.6 kW.** Its floor was treated as a cut, with room for two more floors on top, so every allocation and least draw fell at once. The allocations now fall one clearance at a time while the node waits, and the shares follow the last step.

The first try lowered them at a steady half of the limit, as a curtailment's ramp does. That passed the tester's case. But in simulation the corridor was up to three quarters of a budget of 8 kW wide, and the draw moved by 8.4 and 9.9 kW. So each step waits for the keepers' word that the least draws are out of its way. The room for further floors was then dropped, since it made the wait more than 440 s there.

**Four feeders curtailed together: 8.6 kW.** Each ramp took half of the whole site's limit. Orders that stand at one time now each take as long as all their watts need, and a feeder's order keeps to its feeder's part. A ramp that has yet to begin is also lengthened for a limit that is set later.

**One idle node in the shadow: 12.6 kW.** It has no ballast, so the whole site was unsealed. Such a node is now refused while the site is sealed for a grid's limits.

**Cost.** On a small site with a tight limit, a new node waits for minutes. Overlapping curtailments have longer ramps. An enrolled node of such a site can be calibrated only after `splay swing seal off`.

**Tests.** Those of `sealed_newcomer_test.go` in `sim`, and of `ramp_test.go` in `state`.

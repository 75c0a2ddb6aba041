# Open: controllers that return in a ramp floor a sealed site

**Found by** an independent tester (a model), on real processes with simulated accelerators. The draw fell by 34 kW under a limit of 6 kW.

**Cause**, by reading. The leader takes the ramp's next step while the nodes still count as silent. `Load.part` charges those at their highest allocation, which leaves a Part of about 0, and then they all hear that.

**The mend that had no time.** A node that falls silent in a ramp knows the schedule and keeps it alone. So `Load.away` should leave out the silence that began during the ramp, until 2 s after its end, unless an operator's cut waits too.

**Test.** `TestAnOutageThatEndsInARampKeepsAGridsLimit` moves the simulated draw by 23 kW under a limit of 8 kW. A lost network, two feeders and an outage across the ramp's end fail too.

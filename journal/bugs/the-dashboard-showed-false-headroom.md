# In an outage the dashboard showed headroom where there was none

**Found by** an independent tester (a model), in a browser. With two controllers dead it gave 83 kW of headroom under 160 kW, while the nodes could draw 159.86.

**Cause.** The tile took the floors for the allocations, which were once the same.

**Fix.** It uses the figure that `splay status` gives for an outage, and names no headroom while a cut waits.

The same tester saw four smaller faults. The nodes whose state is unknown are now counted, and the history's From and To follow the chart. The site's free accelerators were said to include those of drained nodes, but `freeAccelerators` leaves those out, and only a node's own row counts them. The fourth, a speed that is shown for a stalled job, comes from the controller and not from the page.

**Cost.** None.

**Tests.** The three in `dashboard/outage_test.go`.

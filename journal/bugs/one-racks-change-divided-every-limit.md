# One rack's change divided every limit

A developer (a model) left this open when mending [a leader that stood still](a-large-sites-leader-stood-still.md). Any change of a limit, a floor or a raise had every controller read every node and divide every limit, on the state's loop. On 125,000 nodes, submissions and reads waited for up to a second.

**Cause.** Nothing was kept from one division to the next.

**Fix.** A limit's share depends only on its own orders and on the racks beneath it. A `divider` keeps the racks' sums, and divides only the limits that a change touches. It must agree to the byte with a controller that has just loaded a snapshot, so it only remembers, and decides nothing by itself. The controller tells its lease plane of the changed racks' nodes without a walk over the others.

**What still grows.** A change that moves every node's slices costs as much as before, since every node is then news. That is left open, and `TestAChangeOfEveryRackTakesNoLongerATurnOnALargerSite` shows it. The cut of a rack that has raises also still makes a long turn, which was not traced. A change of the raises reads the whole list of them. The first change after a clone copies four flat lists, of 1.3 MB at 12,000 limits. [The results](../../docs/results/scale.md#states-up-to-the-limits) have the times.

**A wrong guess.** The benchmark's cut of one hall seemed to gain nothing. Its time had been that of the raises in every rack, which were still under way. It now waits for those to end.

**Cost.** Each controller keeps three sums for each rack, and the racks' lists of names.

**Tests.** `TestAChangeOfOneRackCostsNoMoreOnALargerSite` counts the work, and was expected to fail until now. `TestSearchForADivisionThatDiffersFromAWholeOne` compares each step with a whole division's.

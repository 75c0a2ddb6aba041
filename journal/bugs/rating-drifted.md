# A node that borrowed for minutes passed its part of the rating

**Found by** the fault search, when a slow ramp made its rated seeds run for minutes. All figures are simulated.

**How it showed.** Seeds 59 and 92 failed with "node has drawn more than its J beyond its grants", after two to four minutes with no fault.

**Cause.** A node charged a change between two readings from the middle of their gap. That is right on average only if the edge comes at a random time in the gap, but the agent times its readings by the edges. So the error was the same in every cycle: up to 20 W too little on a node of four accelerators, and too little on a tenth of all nodes. A bucket that is never full again never forgets an error, and the true debt drifted away from the node's account. The search's seeds last about 13 s, which is too short to show it.

**Fix.** Beyond the sensors' noise, the higher of two readings counts for the whole gap. On 300 nodes the account then erred high by at least 9 W.

**Cost.** A node is charged about 1% more than it draws where jobs have periods of a second, and less where they are slower. The goodput of `rough-surge` fell from 0.9877 to 0.9839. Sites with no rating are not touched.

**Test.** `TestANodeThatBorrowsForMinutesKeepsItsRating` in `test/faults`. The search's new flag `-linger 5m` keeps every seed running.

# Failed cards hid their draw

An independent tester (a model) had six mock cards stop answering at 700 W, and cut the cap to 10 kW. The status showed 8.7 kW while the site drew 11.5 kW.

**Cause.** An unread card was taken to draw what its job's other cards did, and splay lowers those to make up for it.

**Fix.** The node's server adds what the guard says the cards are stuck at, up to their peaks. Doing that in the server mends the figures of older agents too. The grid report still treats those watts as unmeasured.

**Cost.** A card that has really died at a high limit now makes the figure too high.

**Test.** `TestUnreadAcceleratorsCountAtTheLimitsThatTheyAreStuckAt`.

# A node that returned with failed cards floored its feeder

**Found by** an independent tester (a model), as a regression from [keeping a silent node's watts](silent-nodes-failed-cards.md).

**How it showed.** A node had six cards stuck high under a cap of 14 kW, and its agent restarted. The healthy node beside it was at its floor for nearly 4 s, where it used to be for half a second.

**Cause.** The leader opened a recount whose share left out the silent node's watts. The node came back during it and charged the same watts against that share. The recount could not end, and one that was under way started over only for a lower share, or after 4 s.

**Fix.** A recount starts over when the new share covers the stuck watts, or those and the jobs' least levels, and its own does not. Starting over for any higher share was rejected, since a stream of removals could then keep a cut waiting.

**Cost.** One more recount, when such a node returns.

**Test.** `TestARecountStartsOverWhenASilentNodesWattsReturn`.

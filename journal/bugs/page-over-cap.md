# A fresh page of grants summed to more than the cap

An independent tester (a model) read `splay grants --strict` for a minute while six simulated nodes traded watts. From 6 to 9% of the pages summed to more than the cap, by up to 15%, and all were marked fresh. The real grants never did.

Each node confirms its grant at its own instant. Watts that moved during the read showed at the giver, which confirmed early, and at the taker, which confirmed late.

The controller now holds each page against the site's and the feeders' caps in force, and reads one that is over again. After four such reads it marks the page stale, and a strict read fails. The cost is one more read for those pages.

A snapshot of one instant was not built. Grants change at every renewal, so two reads in a row seldom agree, and holding the grants still for a reader would let any viewer delay leases. So each row of a page is still of its own instant, and pages are not checked against one another.

`TestAPageOfGrantsOverACapIsReadAgainOrMarkedStale` shows it.

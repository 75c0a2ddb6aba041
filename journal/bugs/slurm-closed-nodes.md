# The hold closed the wrong nodes, and let licences cross to other caps

An independent tester (a model) found six faults in the first fix for feeders' caps, on a real Slurm.

- The same nodes stayed closed on an idle site, so a job of one accelerator on each of three nodes never started.
- A drained node was kept open and the sound one closed, so nothing started on its feeder.
- A job that ended on one feeder, or on a node in the shadow, paid with its licences for a start where there were no watts.
- The accelerators of a dead node were credited to another feeder.
- The manual's way to start jobs without splay left the closed nodes reserved.

**Cause.** The controllers chose the nodes, and know neither Slurm's queue nor its view of the nodes. When every node was closed they opened a feeder and trusted the count of licences, but a licence that comes free is good anywhere, at once.

**Fix.** `GetRoom` gives only facts: the spare watts of each cap, and each node's feeder and need. The hold closes nodes under every cap that could not power all the licences, the site's included, and closes first those that Slurm cannot use. That is safe whatever ends. Jobs that wait take turns at an opening of 5 s, in which the count is cut to what the opened caps can power. With every licence withheld, no node is closed. The reservation is now `splay-no-watts`, since it serves the site's cap too.

**What was set aside.** Limiting the count to the tightest feeder stops the whole site when one feeder is full. Taking licences from the jobs in the shadow mends only that one case, and lets a requeued job start unheld. Slurm 22.05 cannot tie a licence to nodes, nor reserve part of a node's accelerators.

**Still open.** A job that ends during an opening can still pay for a start elsewhere. A job that is too large for any one feeder needs nodes that can be powered whole. `TestAJobThatEndsDuringAnOpeningPaysForNoStartElsewhere` and `TestAJobThatTakesPartsOfNodesOnSeveralFeedersStarts` show them.

**Tests.** `place_test.go` in `hold`.

**Later.** An independent tester (a model) found two jobs that never started on an idle site. With two kinds of accelerator, a cap was taken to power only as many as it could of the dearest kind, though there were fewer of those. It now counts the free ones, dearest first, and closes no node while no licence is in use and it can power them all. With three nodes on a feeder, every opening tried the second, and now they take turns. `TestNoNodeIsClosedToAJobThatTheCapPowersOnUnlikeAccelerators` and `TestEachClosedNodeHasItsTurn` show these. The feeders take their turns together, so some combinations of nodes are still never open, which `TestAJobThatNeedsOneSetOfNodesOnSeveralFeedersStarts` shows.

# A cut behind an unconfirmed first cap gets no room for tests

**Found by** the fault search, as seed 1089 of `TestGuaranteedSearch` at 68514a2a. A sealed site's cap was cut from 25.25 to 24.41 kW as the faults healed. The grants fitted within 2 s, but 20 s later the operator had no answer. The cap held.

**Cause.** Ballast hid one node of a gang, so the cut waited for a test of that node. The outage had left the ledger's window 9.3 kW wide under a bound of 2.4 kW, and the keeper lets a test past such a window only while it knows of a cut. It was told of none. The note of unseen accelerators had stood since the site's first cap, so it gave the earlier cap as infinite, and a first cap counts as no step.

**Fix.** While a first cap waits, `Book.AwaitedCut` measures a later cut from the cap in force, and the server remembers it until the note goes. With that change on 68514a2a, the node had its test as soon as the keeper began, and the seed passed.

**What failed.** The seed passed again at b2a02aff with no fix, because the run had drifted. The deeper test for a giant at its floor did not help, since the node was given no test at all. Remembering the cut only while there is a keeper did not either: this keeper began after the grants fitted.

**Cost.** Tests may use the cut's allowance in this case too, as they do for any other cut. No format changes.

**What is left.** The memory is not stored, so a server that starts after the grants fit knows of no cut, and the answer can wait for the window as before. That follows from the code and has not been shown in a run.

**Test.** `TestAKeeperKnowsOfACutWhileAFirstCapWaits`, in `internal/power/lease`. No seed that was tried shows the bug at b2a02aff.

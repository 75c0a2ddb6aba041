# Two gaps beside the failed accelerators of silent nodes

An independent tester (a model) found both on real processes with stand-in cards.

**A second silent node floors another feeder.** Two feeders each had a silent node with failed accelerators. When the second fell silent, the first feeder's share dropped to 0 for 2.5 s, in 3 runs of 3, and the cap held. `Steward.withheld` charges the whole site's excess to every feeder that has such a node, even one whose share has long left those watts out. This came with the fix for a fault in a node's last renewal. That fix stays, since without it the cap can be passed. Commit 082172f had a feeder withhold only the watts for which no room had been made yet. That mended the case, but another tester (a model) showed that the limits then passed a cut of the cap by up to 941 W for up to 1.85 s, in 10 cuts of 22. It was undone.

The cause of that was the second gap: the cut came into force before there was room for the newly silent node, and the wider withholding had hidden it. With that gap closed, the narrower withholding is back. Room that a feeder has made now counts only until a cut or a new floor leaves less above the floors, so a cluster that is still in format 1 withholds after a cut as it did before. On real processes the other feeder was at its floor for 0 ms, and the limits passed none of the cuts in the second tester's script. With one controller of c5e4e74 left, that script gave the same results before and after the change: the limits passed a cut for at most 0.06 s, and the other feeder was at its floor for about 2.5 s. The test is `TestAFeederWithholdsNothingForAnothersSilentNode`.

**A cut is said to be in force with no room for failed accelerators.** This one has [a file of its own](cut-with-no-room-for-failed-cards.md).

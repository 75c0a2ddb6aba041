# Two gaps beside the failed accelerators of silent nodes

An independent tester (a model) found both on real processes with stand-in cards.

**A second silent node floors another feeder.** Two feeders each had a silent node with failed accelerators. When the second fell silent, the first feeder's share dropped to 0 for 2.5 s, in 3 runs of 3, and the cap held. `Steward.withheld` charges the whole site's excess to every feeder that has such a node, even one whose share has long left those watts out. This came with the fix for a fault in a node's last renewal. That fix stays, since without it the cap can be passed. Commit 082172f had a feeder withhold only the watts for which no room had been made yet. That mended the case, but another tester (a model) showed that the limits then passed a cut of the cap by up to 941 W for up to 1.85 s, in 10 cuts of 22. It was undone. It judged the room by the cap in force, so judging by a pending cut may be enough. The test is `TestAFeederWithholdsNothingForAnothersSilentNode`.

**A cut is said to be in force with no room for failed accelerators.** This one has [a file of its own](cut-with-no-room-for-failed-cards.md).

The first test is expected to fail.

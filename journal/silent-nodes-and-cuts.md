# Two gaps beside the failed accelerators of silent nodes

An independent tester (a model) found both on real processes with stand-in cards. No fix of either has been tried.

**A second silent node floors another feeder.** Two feeders each had a silent node with failed accelerators. When the second fell silent, the first feeder's share dropped to 0 for 2.5 s, in 3 runs of 3, and the cap held. `Steward.withheld` charges the whole site's excess to every feeder that has such a node, even one whose share has long left those watts out. This came with the fix for a fault in a node's last renewal. That fix stays, since without it the cap can be passed. The likeliest cure is to withhold only the watts that have gone unheard since the feeder's last recount. The test is `TestAFeederWithholdsNothingForAnothersSilentNode`.

**A cut is said to be in force with no room for failed accelerators.** A cut to 10 kW was reported in force while the cards allowed 11.8 kW. The cards ignored their limits, or their agent was down for 3 s while the cut waited, or the cluster was half upgraded and held after a restore. The grants do fit the cap, but no lease charges for those watts, and a cut waits only for the charges. The likeliest cure is to keep unheard watts in the feeder's charge. The test is `TestACutWaitsForRoomForASilentNodesFailedAccelerators`.

Both tests are expected to fail.

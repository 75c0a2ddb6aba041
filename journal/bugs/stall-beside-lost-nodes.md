# Nodes that left during a stall lowered the band twice

**Found by** an independent tester (a model), on real processes with simulated accelerators. All figures are simulated.

**How it showed.** Four of 24 agents restarted during a stall. The other nodes burnt less too, and the site swung by 3.6 U beyond those nodes' peak.

**Cause.** The band moved down by what the nodes had drawn. Their jobs then also counted as ended, and that fall was let through on top.

**Fix.** A node's jobs leave the band's history with it. The site swings by 1.9 U beyond the nodes' peak.

**What is left.** A restarted agent has never seen its stalled jobs compute, so it burns nothing for them.

**Test.** `TestTheSwingHoldsThroughLongAndTroubledStalls` in `internal/lab/sim`.

# Silent nodes left a listed machine no room

**Found by** an independent tester (a model), on real processes with simulated accelerators. A full rack was silent as a fifth machine was listed. `splay wiring apply` said that it was in force, and the machine took the rack of 50 kW to 52.4 kW. On a sealed site, a silence of seconds left that answer wrong for minutes.

**Cause.** A limit was in force once the enrolled nodes fitted it. And the leader took a silent node's kept ceiling for the one that it should have, so it found nothing left to bring down.

**Fix.** `State.CrowdsListed` finds a node whose raise or missed ceiling leaves a listed machine less than a floor. While there is one, `splay wiring apply` exits with 3, and if it is silent the ceilings stay kept. The machine's own floor is not known yet, so that node's stands in for it.

**Cost.** The machine waits until enough of the silent nodes are heard or declared off. One dead node usually leaves room.

**Tests.** `TestASilenceDoesNotEndKeptCeilings` was seen to fail without the fix. `TestSilentNodesCanLeaveAListedMachineNoRoom` tests the new function, so only the tester's script was seen to fail for that half.

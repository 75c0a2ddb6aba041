# A card that failed just before its node fell silent was charged to nobody

**Found by** a developer (a model), as what [the fix for silent nodes](silent-nodes-failed-cards.md) had left.

**How it showed.** Eight stand-in cards fell off the bus under a cap that bound, and their agent was frozen a moment later. The other node was given their watts.

**Cause.** The leader took a silent node's failed cards from the replicated record, which names a card only after its fault has lasted for a second.

**Fix.** Every renewal already names the cards that are bad. The server keeps those of a node's last renewal that the record does not count, and the Hosts repeat them to each other until a roll shows a later renewal. While the node is unheard, the leader leaves their peaks out of the shares, up to what the whole node could then draw. A Host that has just started is told before it can lead. Reporting the first fault to the record was rejected: it is slower, and each passing error would take a card out of service and write two entries.

**A second cause.** The new test failed for one seed in 24. A silent node's watts come out of all the feeders' shares, and its own feeder could end its recount, and mint them again, while another had yet to give up its part. That feeder now goes without the whole amount until the others have made room.

**Cost.** A passing fault costs nothing while its node is heard. If the node dies in that moment, the card's watts are kept until it returns or is removed. While such a fault is known, rolls go to every Host. The datagram has a new field, which earlier releases skip.

**Still open.** A card that fails after its node's last renewal is known to nobody. The controllers see the same messages as when the node is switched off, so the only cure is to keep the watts of every silent node, and one dead rack would then slow the site until an operator came. The faults are also kept only in memory, so they are lost if the node is revoked, or all controllers and allocators restart together, before the record names the card. `TestNobodyGetsTheWattsOfAFaultAfterANodesLastRenewal` is expected to fail.

**Tests.** `TestNobodyGetsTheWattsOfAFaultInANodesLastRenewal`, `TestAFaultThatHasPassedOrIsCountedCostsNoWatts` and `TestASilentNodesWattsAreNotMintedBeforeOtherFeedersMakeRoom`.

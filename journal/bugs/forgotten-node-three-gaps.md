# Three gaps in the listing of nodes that a restore forgot

**Found by** an independent tester (a model), in a check of the fix that lists such nodes.

## Failed cards passed the cap

Four cards of a node that was newer than the backup had fallen off the bus at a high limit. `cap confirm` reserved the node's floor, and the limits then allowed 14.5 kW under a cap of 12.5 kW. Failed cards are charged through a node's leases, and a forgotten node gets none.

A hail now says which cards are out of service, and a node with any is listed with its peak reserved, by the margin that nodes which have not reported have. If that does not fit, the command refuses. Reserving only the failed cards would be closer, but a margin then has two meanings, and the node is to be enrolled again anyway. A card that fails after the listing is at its floor by then.

## Only one controller listened

The node's datagrams reached two of three controllers, and the command went to the third. It listed nothing, and the backup's job ran twice at once. A listed node could be removed in the same way while it called.

After listening, the controller now asks the others whom they have heard, and needs answers from a majority of the voters. Confirming, releasing, removing and taking over a name all use that. Having each controller list what it hears needs no new field, but the one that takes the command would not learn of a node that does not fit. It costs two fields of `ListControllers`, and up to a second while a controller is silent.

## A refused command listed nodes

`cap confirm` with the wrong watts exited with 1, and had listed the node. The listings and the change are now tried on a copy of the state first. A change that comes between that trial and the real one can still leave nodes listed by a refused command, which only reserves watts that they draw.

**Tests.** `TestAForgottenNodeWithFailedAcceleratorsHasItsPeakReserved` in `state`, `TestAForgottenNodeIsHeardThroughAnyController` in `api`, and `TestARefusedConfirmationListsNoNode` in `test/e2e`.

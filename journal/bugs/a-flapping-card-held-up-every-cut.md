# A flapping card held up every cut

**Found by** an independent tester (a model), as a regression of [an earlier fix](a-rack-forgot-its-failed-cards.md). While one card failed and recovered again and again, no named limit's cut came into force.

**Cause.** Each doubt and each recovery changed a rack's slices. The site has one confirmation for all slices, which takes 1.5 s and begins anew at every change.

**Fix.** During a confirmation, only a higher floor or a card that goes out of service divides the limits at once. A doubt or a recovery waits for the end of that confirmation, which divides them anyway. Admission and the leases no longer take it that the slices have room for a doubt.

**Rejected on paper.** Keeping each node's highest figure until the confirmation ends is safer for one card. But every agent starts in doubt, so a rolling restart would have added node after node at its peak, and floored the rest.

**Cost.** The neighbours get a recovered card's watts up to about 2 s later. A doubt can hold starts back by more than its watts.

**Tests.** `TestAFlappingAcceleratorHoldsUpNoCut` and `TestAFailureTakesItsRoomAtOnceWhileACutIsBeingConfirmed`.

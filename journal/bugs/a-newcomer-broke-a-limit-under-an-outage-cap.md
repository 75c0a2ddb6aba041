# A newcomer broke a grid's limit under an outage cap

**Found by** an independent tester (a model). In simulation a sealed site of four nodes moved by 16 kW under a budget of 8 kW as a fifth enrolled.

**Cause.** Room for a newcomer was paced only by the allocations. Under an outage cap the least draws rest on an equal part of the share instead, so pacing had been left out there, and the share fell at once.

**Fix.** The shares stand until the keepers have brought the least draws, within their ledgers, down to what will be left. That allows for the newcomer's whole peak, which is withheld from the loans until it is heard.

**Rejected on paper.** Lowering the shares in steps would cover the floor too early, and the newcomer's weight would then lower every equal part in one step.

**Cost.** The newcomer waits for some windows, as it does with no outage cap.

**Test.** `TestASealedSiteWithAnOutageCapMakesRoomForANewcomerWithinItsBudget`.

# One facility's revision ended another's curtailment

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two tokens had each passed one event on, for feeders of their own. A revision from one ended both orders, and the other's revision was refused.

**Cause.** Once an event was one order whoever gave it, a revision ended all that had its key. The scope was ignored, and ownership was checked only for a caller with no order of its own.

**Fix.** Another's event is the same order only for the same scope, and only an operator replaces it. Two tokens may each hold an order of one revision. The cost is that an operator must name the scope of the order that they revise.

**Tests.** `TestARevisionLeavesAnothersOrderStanding`. `TestAKeyNamesOneOrderAndOnlyALaterRevisionReplacesIt` had been eased, and has its check of a second orderer again.

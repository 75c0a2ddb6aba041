# An operator's revision of an event ended another scope's order

**Found by** an independent tester (a model), on real processes. Both faults came with the rule that an event is one order whoever gives it. Two tokens had passed one OpenADR event on, each for its own scope.

| how it showed | cause | fix |
|---|---|---|
| An operator revised it for feeder 0, and later for feeder 1. The second call silently ended the curtailment of feeder 0. With one revision for both, it was refused. | The first call made the order the operator's, and an orderer's own key matches whatever the scope is. | An event that several have given is a separate order for each scope. |
| An operator's DELETE was "given already", and left a curtailment standing. | It was compared with one token's DELETE of one scope. | An operator's withdrawal always looks at every scope. It is a repeat only if all have been withdrawn. |
| A DELETE that ended two scopes' curtailments printed only one. | The answer kept only the last scope. | It lists all. |

Making the scope part of every event's name would be simpler. But a single orderer of the last release can move an order by revising it, and would then be left with two.

Another tester (a model) then found that the operator's DELETE was refused once an interval had run out, since such an interval has nobody who ended it. `TestAnIntervalThatHasRunOutStopsNoWithdrawal` shows that mend.

**Cost.** An event that several have given can no longer be moved to another scope by a revision. The old order stands until it is ended.

**Tests.** `TestAnOperatorRevisesASharedEventOneScopeAtATime`, `TestAnOperatorsWithdrawalIsNoRepeatOfAnothersForOneScope` and `TestAWithdrawalListsEveryCurtailmentThatItEnded`. Each fails without its fix.

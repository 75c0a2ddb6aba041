# splay's own floor was blamed on somebody else

**Found by** a developer (a model), in the log of a test that ran on busy processors.

**How it showed.** After the agent or the backstop had floored a node for its late guard, the agent logged for every card that somebody else had changed its limit. For a moment each card was also among the bad limits of `splay grants`, and was not raised until its limit had settled and been read again. No card went out of service for it, and no alert looks at it.

**Cause.** The guard took any limit that it had not written for another's hand.

**Fix.** A card that is found at exactly the floor is set back at once, and is not bad. Telling the guard of each flooring was rejected: the message and the write race, and the guard is late just then.

**Cost.** Somebody else who sets exactly `floor_w` is not reported. That limit cannot pass the cap.

**Not covered.** A floor that lands between the guard's write and its read of the same card looks like a card that is slow to obey, and is still reported.

**Test.** `TestAFloorThatWasSetForALateGuardIsNoFaultOfACard`.

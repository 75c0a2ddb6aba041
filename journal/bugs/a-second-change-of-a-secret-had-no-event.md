# A second change of a secret within a second had no event

**How it showed.** An independent tester (a model) changed a secret five times on real processes, and found one or two events. An operator's overwriting of a user's secret left none.

**The cause.** An event is made by comparing settings before and after. A secret's only setting was its date, in whole seconds.

**The fix.** From format 6 a secret has a revision, which each change raises, and the event shows it. A finer date would also have worked on real machines, but two commands can share any date, and in simulation they do.

**The cost.** None.

**The test.** `TestEachChangeOfASecretHasAnEvent`.

# Kueue's passes outlived their reason

An independent tester (a model) found that a workload started over the budget after an eviction, after another check had taken its time, and from a backlog long after a cut.

**Cause.** The check passed a workload that was being evicted, never looked at a pass again, and used one reading of the room for any number of writes.

**Fix.** It answers after the other checks, takes back a pass that Kueue has not yet acted on, and acts on a reading for one second. A backlog is let go about half as fast. Passing early and taking the pass back would not hold while splay is down.

**Tests.** `TestAPassIsGivenLastAndStandsOnlyWhileItIsRight` and `TestOneReadingOfTheRoomIsNotActedOnForLong`.

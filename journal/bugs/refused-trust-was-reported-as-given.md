# `trust-disk` said that a controller went on, which had refused

**Found by** `TestTrustIsGivenThroughTheOldMachineOfAMovedController`, which failed 2 of about 770 runs on a busy machine.

**Cause.** The command took nearly every refusal to mean that a leader had let that controller in meanwhile. The old machine of a moved controller refused for another reason, where it should have passed the call on. It decides that by a view of itself that may be a moment old, which is the likely cause, though no run showed it.

**Fix.** Only "not waiting" counts as success, and the call looks at the controller afresh.

**Test.** `TestTrustThatIsRefusedIsNotReportedAsGiven`.

After the mend, the test that found it passed 1,652 runs of 1,652, four or six at a time on four cores of a busy machine, with its files in memory. At the old rate that would happen once in 70 tries.

# A revoked session took input

**Found by** an independent tester (a model). The user was not reading the output, and input that was sent 2.3 s after the revocation reached the job.

**Cause.** The controller waited up to 2 s to write its last word to the user before it stopped the relay.

**Fix.** The relay closes the task's link first, and then writes the last word.

**Cost.** None.

**Test.** `TestAnAbortedSessionTakesNoInputWhileItsLastWordWaits` in `session`.

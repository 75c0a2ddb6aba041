# A change of the members raced with its caller's leaving

**Found by** the race detector, in a run of CI on a crowded machine.

**Cause.** The API's `change` stored its result in the variable that the controller's callback was still to read. If the caller left first, the two goroutines touched it at once. Nobody used what the callback read, so no answer was wrong, but it failed CI now and then.

**Fix.** The result has a variable of its own. No other use of `await` writes what its callback reads.

**Test.** `TestAChangeMayEndAfterItsCallerHasLeft`, which fails without the fix under the race detector.

# Forgotten jobs broke dependencies on arrays

**How it showed.** An independent tester (a model) found this on real processes. `--after any:` passed a running array whose first job was forgotten. A forgotten job just after an array had `notok:` cancelled and `ok:` refused.

**The cause.** An array's extent was guessed from the records around it.

**The fix.** Each member stores where its array ends, and any that is remembered speaks for the first. The end of an array from before format 4 is still guessed.

**The tests.** `TestAnArrayIsAwaitedThoughItsFirstJobIsForgotten`, `TestAForgottenJobAfterAnArrayIsNoPartOfIt`.

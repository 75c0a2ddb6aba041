# A source that was down still slowed jobs

An independent tester (a model) lowered one of two sources and reported it down. Jobs stayed at 247 W a card, though the other source had room for every peak.

**Cause.** Every limit had to survive every stated loss, so the dead source had to be able to carry everything.

**Fix.** No order binds on a limit that carries nothing. Its hard figure must still have room for its usual part of the load, since it may be live again before that is reported.

**Test.** `TestASourceThatIsDownHoldsNoNodeBack`.

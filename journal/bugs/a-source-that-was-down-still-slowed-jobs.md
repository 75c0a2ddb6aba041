# A source that was down still slowed jobs

An independent tester (a model) lowered one of two sources and reported it down. Jobs stayed at 247 W a card, though the other source had room for every peak.

**Cause.** Every limit had to survive every stated loss, so the dead source had to be able to carry everything.

**Fix.** No order binds on a limit that carries nothing.

The first try also freed it from the stated losses. The fault search failed on 7 seeds of 250, since it holds every limit to what is in force whichever source is lost. That is right: a source may be live again before that is reported. So its hard figure binds as it does while all is sound.

**Test.** `TestASourceThatIsDownHoldsNoNodeBack`.

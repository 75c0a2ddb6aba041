# Dead witnesses were said to vouch

**Found by** an independent tester (a model), on real processes.

Four nodes of six were off, and `splay describe` said that five vouched. An outage of 12 s then cost the attempt.

**Cause.** It gave the length of the stored panel, which stays when no node is left to mend it.

**Fix.** It counts the witnesses that are heard, and gives none once those are not most of the panel.

**Cost.** None.

**Test.** `TestWitnessesThatAreSilentAreNotSaidToVouch`.

# A restart moved sound ranks to another model

An independent tester (a model) found 14 such moves among 171 sound ranks in a record. One rank's node had failed twice, and only nodes of another model were free.

**Cause.** A restart took any fresh placement as soon as it could not be in place.

**Fix.** For a minute it takes only its own model, if one of its nodes is sound and that model has enough nodes up. It then goes back to the failing node if it can, and otherwise moves, as the manual now says.

**Cost.** Such a gang idles for up to a minute.

**Test.** `TestASoundRankKeepsItsNodeThoughAnotherModelIsFree`.

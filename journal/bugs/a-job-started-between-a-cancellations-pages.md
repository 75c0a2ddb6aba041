# A job started between the pages of a cancellation, and others lost their turn

**Found by** a developer (a model), as what [an earlier fix](cancelling-newest-first-started-older-jobs.md) left. If an operator cancelled over 1,000 jobs of several users, one of them could start between the pages. And a user who cancelled that many had their other jobs passed by later ones.

**Cause.** The log did not say which jobs the next page would end, so the queue guessed: all those of the users on this page.

**Fix.** A page that leaves queued jobs carries the request's selection. Just those jobs wait, so the wait could grow from 10 s to a minute, which outlasts an election. Each leaves the queue only when it comes near the front, so a page costs the state's loop no more than before.

**Not taken.** To stop every start would have passed both tests as they stood, but one user could then halt the site. A list of the ids that are left could add a megabyte to each of a thousand pages.

**Cost.** Format 4 has a new field of a command. If a caller gives up between pages, the jobs that are left wait for a minute.

**A second fault.** The wait was at first kept by the queue, so a controller that loaded a snapshot between two pages did not know of it. It is now part of the stored state. `TestAControllerThatLoadsASnapshotBetweenPagesHoldsTheJobsBack` shows that.

**Tests.** `TestAPageOfACancellationHoldsBackOnlyTheJobsOfTheNext` goes through the API, and was seen to fail without the fix. The pages in `TestNoJobStartsBetweenThePagesOfACancellationOfSeveralUsers`, `TestALargeCancellationCostsItsUsersOtherJobsNoTurn` and `TestNoJobOfAUserStartsBetweenThePagesOfACancellation` now carry the selection, as the API's do.

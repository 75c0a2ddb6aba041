# A large cancellation gave away the room that was kept for another job

**How it showed.** An independent tester (a model) found this on real processes. A user cancelled 1,000 held jobs, and somebody's later, endless job took the node that was kept for her wide one.

**The cause.** Between the pages of [a cancellation](cancelling-newest-first-started-older-jobs.md), all of the user's jobs left the running, and so another took the front.

**The fix.** The front job stays. It waits for no queued job, so no page can have let it start. Stopping all starts for the pause was considered, but one user could then halt the site.

**The cost.** None is added. The user's jobs behind the front can still be passed between pages, and for 10 s after a last page of 1,000 jobs or more.

**The test.** `TestALargeCancellationLeavesTheFrontJobItsRoom`.

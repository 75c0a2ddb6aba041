# The queue ignored the time of prologs and epilogs

**How it showed.** An independent tester (a model) found this on real processes. Backfill delayed the job whose room it borrowed, an urgent job preempted a second victim during an epilog, and slow scripts hid a bad node.

**The cause.** The controllers did not know of the scripts, and timed a failure from the placement to the report.

**The fix.** Nodes state their scripts' timeouts, and a failure is timed by its command. On a site with a prolog, backfill now needs a gap that is longer by the timeout. That [stopped most backfill](a-quick-prolog-stopped-backfill.md), and was replaced.

**The tests.** `TestBackfillAllowsForTheProlog`, `TestASlowEpilogHasNoSecondJobPreempted`, `TestSlowScriptsHideNoBadNode`.

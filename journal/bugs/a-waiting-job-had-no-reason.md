# A waiting job had no reason

**How it showed.** An independent checker (a model) [saw it in two reads](../the-last-check.md), both beside faults.

**The likely cause.** A read takes the jobs from one state, and then asks the leader about each. If a job has started in between, which a pause makes likely, the leader says nothing of it. This comes from reading the code, and the two runs were not repeated.

**The fix.** Such a job has the reason that a follower gives.

**The test.** `TestAQueuedJobHasAReasonEvenIfTheLeaderHasNoNewsOfIt`.

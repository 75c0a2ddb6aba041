# Memory was not reserved for minutes after an upgrade

**How it showed.** An independent tester (a model) found this on real processes. Half a minute after an upgrade from 064e19d, two jobs that each reserved 60% of a node's memory ran on it together.

**The cause.** Until an upgrade ends, the controllers drop a node's processors, memory and scripts from its enrolment. The agent repeated those only every five minutes.

**The fix.** It repeats them every 10 s, as it does every other part that was dropped.

**The cost.** While such an upgrade lasts, each of those nodes enrols that often. For up to 10 s after it, a node still takes jobs as it did before.

**The test.** `TestResourcesAndScriptsThatWereDroppedAreSoonRepeated`.

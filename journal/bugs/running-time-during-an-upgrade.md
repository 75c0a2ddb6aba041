# During an upgrade, running time counts until the end is heard

**Found by** an independent tester (a model). With one controller still on c5e4e74, a job of 3 s ended while its agent was down, and showed 16 s for good.

**Cause.** The [age of a report](running-time-counted-an-outage.md) enters the log only from format 2. An applier of c5e4e74 dates a job's end by the time of the entry that ends its last task. Every controller must reach the same state, and format 1 has no command that edits an ended job. So the entry's time is the only thing that could carry the true end.

**Tried.** The leader dated the entry back by the report's age. A gang whose ranks ended after 3 s and 10 s, and were heard in the other order, then showed 3 s. Format 1 keeps no time for a rank that has ended, so a new leader cannot know the later one.

Doing so only for jobs on one node was not built, because of what else reads that time. The entry also carries the job's energy, and both releases take an entry with energy for the site's clock. After a restart of the controllers, an entry that is dated over 90 s back would look like an outage, and give every running job that much more time. Sending the energy apart would let a change of leader come between a job's end and its bill. Either is worse than a running time that is too long, so the bug is open.

**Tests.** `TestUntilAnUpgradeEndsRunningTimeEndsWithTheLastTask` in `controller` is expected to fail, and fails outright if the time is too short. `TestAGangsRunningTimeEndsWithItsLastRankInAnyOrderOfReports` shows the same gang in format 2.

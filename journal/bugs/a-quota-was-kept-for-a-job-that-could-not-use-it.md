# A quota was kept for a job that could not use it

**Found by** an independent tester (a model), who tried to break [the queue's fixes](../a-queue-that-settles.md). A user with a quota of 16 had a job of 16 waiting at one project's limit, behind a teammate's long job. Her job of 8, within another project's guarantee, stayed queued beside two idle nodes. 0.6.0 started it.

**Cause.** The quota was kept for the user's soonest job in any lane, whether or not its project admitted it. Such a job never reaches the front, so it never stalls, and nothing let others pass it.

**Fix.** The quota is kept from other projects only for a job that its own project admits. Within a project it is also kept from the jobs that would prolong the wait, or a user's own sweep would starve the job at both limits. A teammate's start or end changes the answer, so each plan looks again at the users who have jobs waiting in several lanes.

**What it costs.** That look, which I did not time. And one starvation of 0.6.0 is back, and open: a job that needs both limits, while its user's sweep fills the quota and a teammate's fills the project. splay cannot tell a teammate's sweep from a long job, and idle nodes beside a guaranteed job seemed the worse fault.

**Tests.** `TestAJobAtItsProjectsLimitKeepsNoQuotaFromOtherProjects`, `TestAUsersSweepStarvesNoJobOfTheirsAtTheQuotaAndTheProjectsLimit`. `TestTwoSweepsStarveNoJobBetweenAQuotaAndAProjectsLimit` is expected to fail.

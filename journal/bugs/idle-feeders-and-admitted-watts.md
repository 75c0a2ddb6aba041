# Idle feeders held the watts that a job was admitted on

An independent tester (a model) ran one job on five feeders, under a cap with 1,150 W above the floors. The job was admitted, and stayed at 321 W a card where the least level is 350 W. The shares were 775 W for its feeder and about 94 W for each idle one.

Admission counts on all the watts under the site's cap. The shares followed demand, and credited every idle feeder with a tenth of its floors even when the cap bound. A feeder whose jobs want little lost in the same way to one whose jobs want much, since each got the same part of its demand.

The leader's allocator now learns what each feeder's jobs need at the least level, from the same sums that admission uses. The shares are divided as before, with two bounds. The idle feeders together get only what is left beyond those needs. A feeder that would get less than its need, or than its demand if that is lower, gets that much, and the others divide the rest. After a cut below the needs, every bound shrinks alike. A share that falls just short of the need is raised despite the deadband.

A plain bound would have ended power priorities between feeders on a full site, where the needs add up to the cap. So a feeder's bound is lowered by the gap in priority to the highest. The first version left the idle feeders everything beyond the needs, and a simulated job then reached 999 W of its 1,000 W through rounding. The jobs now get 5% more first.

It costs a job that starts on an idle feeder of a full site its first watts, until the shares follow. Nothing stored or sent has changed, and the shares follow the new rule as soon as an upgraded controller leads.

In simulation, `halvard` (goodput 0.978, swing 0.61 U) and `rough` (0.944, 1.13 U) gave the same figures before and after, with no ballast. Six runs of 32 nodes on eight feeders, with few jobs, churn or a deep cut, kept every promise, and their goodput moved by at most 0.0005. With churn under a tight cap the swing rose from 1.24 and 1.46 U to 1.43 and 1.66 U, with ballast under 0.3%.

`TestIdleFeedersHoldNoWattsThatAJobWasAdmittedOn`, `TestEveryFeederGetsTheWattsThatItsJobsWereAdmittedOn` and `TestAShareThatIsJustShortOfTheLeastLevelIsRaised` show the fix.

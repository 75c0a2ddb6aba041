# The cap comes before the least level

## The problem

Commit c1e6f162 kept the least level beside a silent node by never withholding that node's peak from the loans that jobs were admitted on. On a site that is filled by power, those are all the loans. An independent tester (a model) measured what that cost promise 1.

Twelve nodes ran as real processes on mock cards, under a cap of 61.49 kW, and seven had jobs. All of splay's processes on one were killed, and its limits were then set to their peaks.

| build | draw | the other jobs' limits, of a least level of 350 W |
|---|---|---|
| fa28a8c2, whose feeder rests | 60.84 kW in both runs | 312 W |
| c1e6f162 | **62.74 kW** in both runs | about 350 W |
| this design | 60.2 to 61.1 kW over 12 s | about 315 W |

On a like site of eight nodes, where no loans could cover the peak, the cap was passed by 0.14 kW under fa28a8c2, 1.1 kW under c1e6f162 and 3.6 kW under 064e19d.

## The options

The other figures are simulated.

| option | result |
|---|---|
| Rest, as before. | The cap holds, but a start beside one silent node gets only an equal share, however much the site has. |
| **Withhold the loans that jobs need last, across the site, and admit beside the peaks.** | Chosen. Both promises hold on 70 seeded sites that have room for one node beside the peaks. |
| Admit beside the peaks on every site. | One dead node stops a small site's queue, and two older tests forbid that. So such a site keeps a known issue. |
| Admit beside the peaks only while they are under half of the cap's room. | 33 of 80 sites of 4 to 18 nodes left a job short. |
| Never rest while jobs are on loans. | Where the peaks took everything, jobs ran at 0.47 and not a resting feeder's 0.51. On a sealed site they ran at 0.34. So those feeders rest. |

A node that is heard keeps its allocation, and a full feeder's allocations follow its share up to the least level. So a site of many small feeders has few loans. With 14 of 24 nodes busy on 3 to 6 feeders, such a failure still passes the cap by 1.4 to 2.4%, and by 2.3 to 3.0% if the feeders rest as before.

## Protected jobs beside a silent node

Random sites showed ordinary jobs at their floors there, on both builds, and protected ones at 0.69 of their speed. The guess was that admission counted too little. That was half of it: a protected job now counts the silent peaks on any site.

The other half was in the cover. It kept every boost for the silent nodes, while the protected jobs' own nodes held them too. It then needed more than the share, and the feeder saved up for ever. The silent nodes' boosts are now bounded by what the known nodes leave of `Ever`. Of 100 seeds of `TestSearchForAProtectedStartThatSilentNodesLeaveShort`, only 45 still leaves a job short, at 723 W, with 16 protected accelerators on two feeders. That was [the same count in another place](review-of-the-covers-boosts.md#the-same-count-in-what-is-withheld).

## Peaks that nothing can cover

That left jobs starting on an equal share wherever the peaks left less than one node's need. The measure is 80 seeded sites of 4 to 18 nodes with one or two silent, each run plain, under feeders' caps and sealed. The figures count the sites where a job that started had under nine tenths of the least level.

| option | plain | feeders' caps | sealed |
|---|---|---|---|
| As it was. | 25 | 29 | 32 |
| Jobs wait wherever one accelerator fits beside the peaks. Elsewhere they start, and keep their loans. A sealed site lends too. | 0 | 0 | 10 |
| **The same, and a corridor is not planned on the idle nodes' withheld watts.** | 0 | 0 | 0 |

I first had every job wait, which promise 3 always allows. But one dead node of four then stops the whole queue until an operator comes, and `TestEveryJobThatIsTakenStartsOnAnEmptySite` and `TestAJobThatStartsBesideASilentNodeHasTheLeastLevel` fail. Nor does the wait prove the cap, which those peaks would pass with no job running at all.

So the line is drawn where withholding stops being a proof. On one side of it the cap gains, since jobs that used to start there now wait. On the other, this differs from c1e6f162 in that nothing changes until a job is admitted on the feeder. Jobs that were running when the node fell silent still go to an equal share, so an outage alone exposes no more than it did.

**The price.** A job that starts there draws the least level and not an equal share. On four nodes under 27.2 kW, a silent node whose cards all failed at their peaks would take the draw to 28.8 kW and not 27.6 kW, by arithmetic. The heard nodes' needs are still within their allocations, which they could also draw while resting. No design has all three: that the job starts, that it has the least level, and that it draws no more than an equal share.

It is odd that one silent node can hold a job back where two do not. But a wait protects the cap only in the first case.

**That wait has a price too.** An independent tester (a model) killed one of four idle nodes on real processes, each with a floor of 1.8 kW and a peak of 9 kW, and submitted a job for one node. Under 16.2 kW the job waited, where 064e19d ran it. Under 13.2 kW it ran, 11.9 kW was granted, and the status and the metric showed 4.4 kW as not covered, which is right to the watt. `TestOneDeadNodeDoesNotKeepAJobOffAnIdleSite` is expected to fail. Drawing the line at one node's need, in `countsPeaks` and in `exemption.widest`, was simulated. The job then starts, but the peak is left uncovered, and `TestAJobWaitsRatherThanUncoverASilentNodesPeak` and `TestAPeakComesBeforeTheLeastLevelOfAJobThatStartedEarlier` fail. It was not kept.

**Sealed jobs at their floors.** The guess had been that idle nodes kept their watts for their least draws. But the planner took every heard node's allocation for granted, though the leases withheld the idle ones'. It ordered limits that only the first nodes to ask got the watts for, and the last stayed at their floors.

Once a sealed site's shares followed its jobs, 3 of the 80 were short again. A feeder's share was lowered to what its jobs need, though a silent node's allocation could not come down with it. The weights now count that.

These are 24 nodes on one feeder with a queue, under a swing budget of 30 kW, with some nodes silent for two minutes of five. Each cell has goodput, slowest job, swing and ballast.

| site | before | after |
|---|---|---|
| 1 or 4 silent | 0.308 or 0.141 | the same |
| 8 silent | 0.248, 0.59, 26.9 kW, 1.2% | 0.277, 0.60, 26.7 kW, 1.2% |
| sealed, 1 silent | 0.375, 0.48, 26.2 kW, 5.2% | 0.370, 0.48, 26.2 kW, 4.4% |
| sealed, 8 silent | 0.286, 0.48, 26.2 kW, 6.9% | 0.308, 0.48, 26.2 kW, 6.3% |

**Left open.** A feeder also rests for a slow network or an overloaded server, and a job that starts then gets an equal share: 849 W of 1,000 W in `TestAJobThatStartsOnASlowNetworkHasTheLeastLevel`. No loan can reach it in time. To wait would stop the queue for good on a network that is always slow, against promise 2. The mend is an allocation that covers each node's needs, as a protected job's does. It is not built.

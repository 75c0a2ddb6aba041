# Moving ceilings and shares on a sealed site

Every figure is simulated, unless it says otherwise.

## The problem

Jobs are admitted on all the watts of a rack, and of the site. A sealed site gave each node an even slice and each feeder an even share, since its least draws rest on those. Three known issues came of that, and the first two broke promise 3.

| case | before | now |
|---|---|---|
| A job shares a node with a protected one, and the two need more than a slice. | at its floor | 1,000 W, the least level |
| A job of 8 accelerators runs on one of two feeders, where an equal share is 725 W. | 850 W | 1,100 W |
| A gang has four accelerators on one feeder and two on the other. One feeder gives it 0.630. | under 0.610 | 0.622, at 0.30 U with 3.2% ballast |
| A protected job fills a node of a full rack, in a narrow corridor. | 0.909 to 0.951 | 1.000 |

## The options

| option | verdict |
|---|---|
| Admit only on a node's own slice. | Not built. A protected job that fills a node could then never start beneath a limit that binds. |
| Lend slices to ordinary jobs too, as was [done for protected ones](protected-under-lids-and-corridors.md). | Not built. A loan takes up the corridor's width, and a resting feeder makes none. It would have mended one test and not its kind. |
| Derive uneven ceilings from the protected jobs, in the applier. | Tried in 5c2a6c08. It failed under a lowered limit, and it moved the ceilings in one step. |
| **The leader proposes raised ceilings and weights for the shares, and moves both in steps.** | Built. The loans of sealed nodes are deleted. |

The reverted trial's swings had stayed within the budget, which misled us. A ceiling that falls under a least draw lowers the corridor's bottom with no order, so the guarantee is gone even where the draw happens to fit. The keepers therefore first clear 15% of the budget under the allocations, and the leader moves no more than that in a step. Loans between giants pause meanwhile.

On the six full sites of the earlier entry, with budgets of 4 and 8 kW:

| design | the protected job's speed | goodput | slowest job | widest swing, in budgets | ballast |
|---|---|---|---|---|---|
| loans | 0.909 to 0.951 | 0.855 | 0.89 | 0.99 | 17% |
| ceilings in one step | 0.999 to 1.000 | 0.846 | 0.86 | 0.99 | 16% |
| **ceilings in steps** | 1.000 | 0.844 | 0.86 | 0.99 | 17% |

The rack of 21 kW that is lowered to 13 kW is now granted 12.996 kW, where the trial left it at its floors of 9.6 kW.

Shares in proportion to the busy accelerators were rejected on paper. A feeder with one busy node in ten would have allocations near its floors, and its job would need more width than the corridor has. So a feeder gives up only what 30% of its part of the budget can make good.

`two-giants`, `three-giants` and `dominant` keep their goodput, slowest job and ballast to the last digit, on one seed each.

A step is costly on the largest sites. With 50,000 nodes, 10,510 limits and 5,000 raises, it took about 1 s to work out, and 0.2 s each to apply and to confirm, on a busy machine. That is on the state's loop, so no lease waits for it.

## What the searches found

- `TestSearchForRaisesThatPassALimit` found an older fault at once. A limit stayed in force when a new wiring moved a node beneath it, though that node still had its old rack's higher ceiling. It now waits for the node to confirm.
- `TestRaisedSearch` found another on one seed of 250. A new primary began to keep its corridor only while no recount was open. Rebooted nodes confirm no allocation before their first orders, so one recount followed another, and an allocator never saw a gap. The feeder stayed at its floors. A keeper now begins once any recount of its own is done.
- A draft of `TestRaisedSearch` left a protected job queued on two seeds of eight. That was right: every free accelerator but one was beneath a limit with under 1,100 W to spare, and the other jobs never ended. All the jobs of the search now end.

## What an independent tester (a model) found

Neither fault needed a failure, and both are mended.

**A protected job sank with its neighbours while a rack was curtailed.** A ramp changes the slices every second, and nodes take about two to confirm them. So no raise was proposed or granted until the ramp was over. The job's limit fell from 2,000 W to 1,187 W, where an unsealed site kept it. Now a protected job beneath a curtailed limit is pinned: it gets a raise to no more than the ceiling that it has, which needs no confirmation. Its limit stays over 1,950 W. On real processes, under a ramp of 30 s that began at once, its node kept 15.4 kW of 16, where it had sunk to 12.0. A job that starts during the ramp still gets no more than its node's ceiling until the ramp ends.

**A protected job that ended during a step moved the draw by 7.3 kW, under a budget of 6 kW.** The first guess was that its feeder's share fell with no clearance, and a trace showed that to be wrong. Until the next epoch, a cover counts such a node twice. That epoch usually opens at once, but it waited for the step's recount. The cover ran short, and the eased least draws fell with the loans. On a sealed site that recount now starts over, once, and the swing is 4.9 kW. To count the node once would be the deeper mend, but it changes the proved protocol and was not tried. The coincidence is rare: 80 other runs with such an end did not show it.

Three of 60 random sites passed their budget of 6 kW, by 6%, 16% and 83%, in an outage that began about 20 s after a protected job's submission. That fits the manual's exception for least draws that rest on leases, but they were not traced.

## What is left

Within one feeder every accelerator has the same allocation. Where that is under the least level, the rest takes up width, and a narrow corridor leaves the job short: 905 W under a budget of 1.5 kW. That is a known issue. Two fixes are untried. Admission could count the width, and make such a job wait. Or a boost could cover every node's need, as it does a protected job's.

## Jobs that their least draws hide

On accelerators with no throttle flags, a hidden job was taken to rest, and sank to its floor. It now keeps the need that it was last seen to have, and the slowest job of that test runs at 0.858. A job that had really stopped would then burn for ever. So for 40 s in every five minutes its least draws come down about a fifth, which shows it. A node whose flags work is treated as before.

At first any one hidden reading counted. That added 0.14 points of ballast to `two-giants`, since the relay hides most jobs in each rest. Judging the flags by node and not by task did not help. A job now counts as hidden only after 20 s in which it was never seen to use its limit.

## The rules in detail, as of 0.6.0

A new node waits while the corridor makes room for its floor. The first steps make room for its idle draw, and a cap is not shown as in force until they have. Meanwhile a lower cap counts it at that draw, and a curtailment's ramp is lengthened to make room for that. A curtailment that already holds takes that draw from the other nodes at once. If it is too late to lengthen a ramp, the node is enrolled only once the ramp has ended, and an unlock is refused until then. No cap counts a machine that has not enrolled, so switch none on during a ramp.

A wiring lowers the nodes' ceilings at once only as far as a limit has no room for what they have, which is a cut. The rest of the way is taken in steps. Until those are done, `splay wiring apply` exits with 3 if the file lists a machine that has not enrolled, and `splay wiring` shows the limits above it as not in force. On any site, both do so while silent nodes or raised ceilings leave such a machine less than a floor like theirs. Switch the machine on after that. One that enrols sooner takes its idle draw from the others at once.

Protected jobs do not change a ramp. One that is submitted in a curtailment's ramp waits for its end. The watts of one that ends then, or in the two minutes before, go to the other jobs only afterwards.

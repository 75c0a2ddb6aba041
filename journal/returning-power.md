# Power returns from an outage by the budget

**The problem.** A node whose lease began was taken to be coming from its floor, and the band let its draw rise outside the budget for 26 s. [To take that out](swings-that-stay-open.md) once cost minutes of speed after every lapse. Now a node with no lease keeps its allocation, so it has little to regain, and the exception only let the swing break. All figures are simulated.

**The change.** A node says whether it was on its allocation when its lease began. If so, it does not count as returning, and the status applies its bound.

These are 480 jobs with no ballast, after the network was out for 15 s. Each row adds to the one before.

| change | swing of the return, by seed | goodput over four minutes |
|---|---|---|
| none | 3.59, 3.69 U | 0.9637 |
| such nodes are not returning | 3.57, 3.47 U | 0.9633 |
| a new band assumes a dip of 0.35 budgets that nobody watched | 3.57, 3.47, 3.25, 2.11 U | 0.9615 |
| shares that move between feeders after an outage are no cut | 2.64, 2.26, 2.85, 2.11 U | 0.9591 |

I expected the first change to be enough. But the shares settle anew after an outage, a feeder took that for a cut, and a cut releases the band for 4 s. The second change was not measured without the third.

**The cost.** That site is back at its full draw after 65 s, where it took 8. With ballast, which holds the draw up through a short outage, the first change alone took the swing of 800 accelerators from 2.56 to 1.99 U for an outage of 0.6 s, and from 2.34 to 2.12 U for one of 60 s. The goodput was the same to four places.

**What is left.** Nodes that really come from their floors keep the quick return: those with no allocation, those of the last release, and those of a scenario at time 0. So do jobs that refill nodes which lost their power. By the budget, a site of 3,000 jobs would take over ten minutes to rise from its floors. `TestPowerReturnsWithinTheSwing` is still expected to fail.

## A band that began too low

That change made a long outage worse than it had been. On the brief's site, with three of five controllers dead for 60 s, the draw fell by 13.4 MW in 5 s as they came back. The jobs then ran at 0.86, under a static cap's 0.948, for four minutes.

I guessed that a new leader's ramp had no memory. A trace of the levellers showed three other causes, all in the first second.

- A new band began at one reading. A feeder that is not levelled wobbles by about 100 kW where its band is 213 kW wide, so some bands began far under the jobs' mean.
- Its top began at that reading too, and the level must leave room under the top for surprises. So the first offers were under the allocations.
- A node follows no offer for up to a second. The observer took that for a bias, and lowered the level further.

The nodes then all followed at once. The band recorded the dip, and could rise from it only by its width in a minute. A pure outage of the network had hidden this, and so had the test's site of two feeders.

A rejoining feeder now learns no bias, and lifts its band to the mean that the nodes drew on their allocations, which it works out from their claims (`level/rejoin.go`). The parts were not measured one by one.

These are of a tenth of the brief's site. Speed is a part of that before the outage, and was 0.972 during each.

| outage | speed from 4 to 10 s after it, before | now | largest move in 5 s, of the cap, before | now |
|---|---|---|---|---|
| three controllers, 3 s | 0.995 | 0.998 | 0.094 | 0.104 |
| three, 15 s | 0.894 | 0.996 | 0.234 | 0.077 |
| three, 60 s | 0.894 | 0.990 | 0.194 | 0.107 |
| three, 130 s | 0.873 | 0.987 | 0.191 | 0.100 |
| all five, 30 s | 0.991 | 1.000 | 0.129 | 0.109 |
| the network, 30 s | 0.999 | 0.999 | 0.083 | 0.089 |
| three, 15 s, no ballast | 0.850 | 0.984 | 0.214 | 0.118 |

A band that begins where it should also reaches its top sooner. On the 480 jobs above, the worst of twelve seeds swung by 3.01 U before and 3.05 U after, and two passed 3 U. The unwatched dip is therefore now 0.45 budgets, which is 2.7 standard deviations, and the worst is 2.82 U. That costs up to 0.004 of speed for half a minute.

At full size, the outage of 60 s now moves the draw by 4.3 MW in 5 s. Goodput is 0.970 for 0.918, the slowest job is at 0.948 for 0.714, and ballast is 1.7% for 2.0%.

**Open: the end of a rest.** On the brief's site, after two minutes of a 200 ms round trip, the draw swung by 3.16 U. The nodes had kept their leases, so this is no rejoining. Each puts out its landing's ballast in one step as it may borrow again, the draw dips by 1.3 MW, and the band then rises as if it had not. Letting that ballast fade is the thing to try. Sites of 30 and 250 nodes did not show it, and I did not establish whether it is older than this change. An independent checker (a model) later got 4.28 U after the same fault on 24 simulated nodes with jobs of one accelerator each, without tracing the cause. That is `TestTheEndOfASlowNetworkKeepsTheSwing`.

## From the floors

This section describes commit e8b93366. It was reverted for want of a tester, and [restored later](bugs/falls-and-returns-passed-the-swing.md).

An outage cap a watt over the floors brought power back by the budget, and one at the floors did not. A node now says that it has lost an earlier lease, and then rejoins as one on its allocation does. Until an upgrade ends every lapse is to the floor, so the quick return stays until then.

These are 48 jobs under an outage cap at the floors, after the network or all five controllers were out for 12 s. Each row has four runs, and gives the widest minute of the return.

| budget | swing, in budgets |
|---|---|
| 3 U | 0.78 to 0.91 |
| 3 U, on two feeders | 0.77 to 0.81 |
| 30 kW | 0.73 to 0.98 |
| 70 kW | 0.78 to 0.88 |

Under 3 U such a site works at 0.80 to 0.88 of its speed for the first minute, and at 0.95 or more after it. Its goodput over 200 s with the outage is 0.91 to 0.94, and it burns under 0.04%.

**Nodes that lost their power** were refilled in 12 s under an operator's budget too. They now go by that budget. I first guessed that a rise of 170 kW in a second after a loss of 5 s was the lost tasks' stand-ins, and two changes to those did nothing. It does not happen after a loss of 20 s, so it seems to be the band from before the loss, which an allocator keeps for 10 s, and which ballast then fills.

**What is left.** An agent's first lease keeps the quick return, since every scenario begins so, and [pacing that](price-of-each-open-swing.md) took `halvard` from 0.972 to 0.894. The harness could tell its agents that the site was running already, and the product would then need no exception. That is not tried. Under the default budget the refill stays quick, as a raised cap does, and `TestNodesThatLostPowerAreFilledAgainWithinHalfAMinute` demands that.

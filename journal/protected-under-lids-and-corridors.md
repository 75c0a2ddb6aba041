# Three mechanisms that did not know of protected jobs

An independent tester (a model) found protected jobs slowed beneath a rack, and on a sealed site. All figures are simulated.

## Beneath a named limit

A protected job's limit rises five times as fast with the level as another's. The lids priced it at the ordinary slope, so it seemed to need a fifth of its watts, and its neighbours lent it nothing. The manual had described that as a design. With the right slope it keeps 0.985 of its speed or more on twelve seeded sites whose racks, rows or caps bind.

## On a sealed site

The first guess was that the corridor held the job down. It did not: the room went to the lowest limits, so all 32 accelerators climbed together, by 86 W a minute.

| change | effect |
|---|---|
| Protected jobs have the corridor's room first, and the others give way to them inside it. | The job's speed from 90 to 150 s goes from 0.56 to 0.979, and is 1.00 afterwards. The two were not measured apart. |
| A node's allocation goes to its protected accelerators first. | On a node that they share, they reach their peaks. Before, all of them together had 15% of the budget above an even limit. |
| A node that is short of watts lowers the others first. | They keep their speed through an outage or a cut. |

The site of that test starts at its floors, with its first minute's budget spent, and the job needs 5.6 kW under a budget of 4 kW. So it is at its peak only from the second step, at 120 s.

## Starts and ends on a sealed site

A protected job's start lowers the other nodes' allocations in one recount, and its end lowers its own. Least draws rest on those, so the corridor's bottom fell with no order: a job of four accelerators swung the site by 5.46 kW under a budget of 4 kW.

| option | verdict |
|---|---|
| The leader changes the allocations in small steps. | Not built. A still corridor has 1.5% of the budget free, so that job would take 90 recounts. Its end would also need the state to remember it. |
| **A node goes on counting a least draw over its allocation while it has a lease and nothing waits for the watts.** | Built. 36 seeded sites keep their budgets, and the job is at its peak within 10 s of its start, where it took over a minute. An outage before the least draws are down can still pass the budget, and the status says that the corridor is unproven until then. |

That exception has since ended, because a node keeps as much of its old allocation as those least draws need. The promises' page went on naming it after the corridor's page had dropped it. So we ran `TestAnOutageAsAProtectedJobStartsOrEndsKeepsTheSwing` on 60 seeds, and `TestAProtectedJobStartsAndEndsWithinASealedSitesBudget` on 20. None passed its budget, and the promise no longer makes the exception.

The design was not enough at first. A node whose protected job had just started or ended counted for no weight until the next epoch, while the feeder's Basis still had it. So it was taken to be silent, on any site, and the feeder could rest for a second. The silent weight is now also bounded by the weights of the nodes that are heard.

## Beneath a named limit, on a sealed site

Sealed nodes lent no slices, and we took it that a protected job there would need uneven ceilings. But the corridor's ledger counts an accelerator from its least draw to its granted limit whether or not it has the watts. So a neighbour can lend all that lies above its least draws, by the promises that other sites use.

These are means of 21 seeded sites of two racks, where jobs come and go and one of seven faults strikes. No run broke a promise. Goodput counts idle accelerators too.

| budget | loans | the protected job's speed, and the least | goodput | slowest job | widest swing, in budgets | ballast |
|---|---|---|---|---|---|---|
| 40 kW | no | 0.950, 0.930 | 0.706 | 0.87 | 0.73 | 1.7% |
| | **yes** | 1.000, 1.000 | 0.706 | 0.86 | 0.75 | 1.9% |
| 8 kW | no | 0.950, 0.930 | 0.569 | 0.61 | 0.91 | 12.0% |
| | **yes** | 0.979, 0.956 | 0.582 | 0.61 | 0.99 | 12.1% |

Two things went wrong on the way.

- Only the nodes that had to come down were given a bound. The others then borrowed too, and a new job beside them stayed at its floor: 0.44 where it had had 0.86.
- After an outage the job never got its loan back. A node counts at the allocation that it has taken until it has held as much on a lease, and an idle one never did. Sites that are not sealed had the same fault, on two seeds of four. The server now gives such a node its allocation once, and the node hands it back.

A loan ends in an outage, so no least draw can rest on it, and it takes up the corridor's width. Protected jobs may have 15% of the budget for that, which a narrow corridor makes too little. That row stays open.

**Uneven ceilings would end it, and are unfinished.** The commit "Try uneven ceilings for protected jobs on sealed sites" sets a protected job's peak aside before a limit is divided, in 30 lines. These are six full sites with budgets of 4 and 8 kW, on which such a job starts and ends.

| design | the protected job's speed | goodput | slowest job | widest swing, in budgets | ballast |
|---|---|---|---|---|---|
| loans alone | 0.909 to 0.951 | 0.855 | 0.89 | 0.99 | 17% |
| with uneven ceilings | 0.999 to 1.000 | 0.846 | 0.86 | 0.99 | 16% |

At first every run broke the promise of the cap. That ended once a node whose protected job had ended counted as a holdout until it confirmed its lower ceiling. But when a rack of 21 kW was lowered to 13 kW, which is under the floors and that peak, it was granted only its floors of 9.6 kW. So it was taken out. The claims must shrink to what each limit has, sealing and unsealing must divide afresh and make holdouts, and the fault search must then pass with them. [A later design](moving-watts-on-a-sealed-site.md) does all that, and replaced these loans.

## Curtailments, with dead agents

A sealed agent left its guard no limits for a coming curtailment, and any agent left protected jobs a limit that counted on others being shed. Now a sealed one leaves them too. Until the curtailment is due, a protected limit that rests on idle or shed accelerators is not left behind. Leaving the floor in its place was tried first. A restart of the agents in an outage then took protected jobs to 0.93 of their speed, or to just under 0.985 once the new agent took up their tasks at once. So each cut also stores what the floors alone leave them. 100 seeded sites met their curtailments, with 4 to all 12 of their agents killed.

# The base that goes with a job

**The problem.** splay took every node to draw its stated base at all times. When 64 of 80 jobs ended over 30 s under a budget of 15 kW, the site swung by 27 kW, and `splay swing` showed under 15. All figures are simulated single runs, and the true bases are our assumption.

**The options.**

| design | verdict |
|---|---|
| Take the base to follow the busy cards, from `node_idle_w` to `base_w`. | Both are only upper bounds. A guess is as wrong on a steady base as none is on a moving one. Not built. |
| Count the mean that the meters already report. | It is 20 s late, and fades when a meter fails, which would show as a swing. Not built. |
| Count the changes of a quick mean, while the meter is sound. | Chosen. A meter that comes or goes adds nothing. |
| Where no meter has shown it, keep the band right for any change between none and half of the stated base. | Chosen, under an operator's budget. |

Twenty nodes have a stated base of 3 kW. A cell gives the swing in budgets, the goodput, the ballast and the slowest job.

| 64 jobs | true base, idle to busy | before | no meters | meters |
|---|---|---|---|---|
| end over 30 s | steady | 0.85, 0.411, 31%, 0.94 | 0.83, 0.410, 37%, 0.94 | 0.85, 0.411, 31%, 0.94 |
| | 1.26 to 2.16 kW | 1.81, 0.411, 33%, 0.94 | 0.92, 0.410, 40%, 0.94 | 0.90, 0.411, 39%, 0.94 |
| | 0.9 to 2.4 kW | 2.45, 0.411, 34%, 0.94 | **1.56**, 0.410, 41%, 0.94 | 0.97, 0.411, 43%, 0.94 |
| start | steady | 0.86, 0.768, 0, 0.82 | 0.81, **0.573**, 0, 0.76 | 0.84, 0.754, 0, 0.85 |
| | 1.26 to 2.16 kW | 1.43, 0.768, 0, 0.82 | 0.81, 0.573, 0, 0.76 | 0.86, 0.638, 0, 0.79 |
| | 0.9 to 2.4 kW | 1.81, 0.768, 0, 0.82 | 0.86, 0.573, 0, 0.76 | 0.87, 0.568, 0, 0.75 |

So the doubt costs a site with no meters a quarter of its work while it fills. That is why the default budget makes no room for it.

It costs little once the site is full. An independent tester (a model) ran these nodes with steady bases and no meters, under 15 kW on one feeder and 30 kW on one and on four. A cell gives the means of those three runs.

| work | fa28a8c2 | with this design and the narrowing band |
|---|---|---|
| No job starts or ends. | 0.73, 0.9985, 0.1%, 0.98 | 0.76, 0.9984, 0.1%, 0.98 |
| A queue replaces the jobs that end. | 0.81, 0.9935, 0.4%, 0.93 | 0.79, 0.9929, 0.5%, 0.93 |
| Some queued jobs need two nodes. | 0.83, 0.9632, 2.4%, 0.92 | 0.80, 0.9652, 2.5%, 0.92 |
| Jobs come and go at random, with room to spare. | 0.88, 0.7548, 0.8%, 0.94 | 0.81, 0.7534, 1.4%, 0.94 |

**A wrong guess.** At first meters hardly helped the ramp: 0.588 on steady bases. An idle node's reading does not change, so its meter passed for frozen just when its base was needed. Such a reading now counts as the level from which the next job rises.

**Noise.** Each edge of a job shows in a quick mean of the base, and on a feeder of two nodes that is much of the band. The fault search met more slow climbs, so the band now ignores changes within 3% of the busy cards' peak, over the root of the number of nodes. The table was measured before that. `TestMeteredSearch` still climbs too slowly on seed 31040036.

**What no design can do with no meter.** Take two sites whose cards and jobs are alike. On one the bases are steady, and on the other they fall by F within a minute. splay sees the same on both, so the cards' draw changes by the same c. The sites then move by c and c − F, and one of those is at least F ÷ 2. So a budget under half of the bases' fall cannot be kept on both. This design holds to an F of about one budget, since the wobble takes the rest.

The tester found that argument sound, but narrower than the known issue. It covers only an F of over two budgets, and only ends that splay cannot put off. It also takes splay to know nothing of F, which an operator could measure once and state. So the issue stays a bug.

**What is left.** With meters, ends within 3 s swung by 1.09 and 1.33 budgets on the two moving bases. A node could remember how far its base fell after its last job. That was not tried.

## Is all of the slower fill needed?

Yes, for as long as a base may move by half of what is stated. These are the same 64 starts with no meters, on two seeds, measured over the first 80 s. No run burnt any ballast.

| part of the stated base that is allowed for | goodput | slowest job | swing in budgets: steady bases | 1.26 to 2.16 kW | 0.9 to 2.4 kW |
|---|---|---|---|---|---|
| 0.5 (kept) | 0.321 | 0.71 | 0.74 | 0.81 | 0.86 |
| 0.4 | 0.335 | 0.68 | 0.74 | 0.82 | 0.97 |
| 0.3 | 0.357 | 0.68 | 0.76 | 0.86 | **1.10** |
| none | 0.452 | 0.65 | 0.86 | **1.43** | **1.81** |

On the widest base the site uses 0.86 of its budget, which is just what a steady base uses with no allowance. Meters do no better there: 0.568 against 0.573 in the first table. So 0.4 would gain 4% only by spending the band's margin, which is there for the sensors. What is lost is the difference between the true base and the widest one, and only a meter can tell that.

**Not tried.** Ballast for the processors, such as a loop at the lowest priority, would keep most of a base from falling at all. So the argument above is no proof for a scheduler that has that.

## On a sealed site

The corridor's ledger takes bases to be constant, and the same twenty nodes pass their budget when they are sealed. We tried the one rule that would hold by construction: an accelerator that is open counts for its part of half the stated base, on top of its limit. No least draw can close that width, since a job may end at any instant. A cell gives the swing in budgets, the goodput and the ballast, from one simulated run with no meters.

| budget | 64 jobs | true base | today | with the rule |
|---|---|---|---|---|
| 45 kW | start | steady | 0.76, 0.736, 4% | 0.31, **0.383**, 1% |
| | | 0.9 to 2.4 kW | **1.29**, 0.736, 4% | 0.71, 0.383, 1% |
| | end | steady | 0.77, 0.550, 24% | 0.32, 0.553, **32%** |
| | | 0.9 to 2.4 kW | **1.30**, 0.550, 25% | 0.86, 0.553, 34% |
| 15 kW | start | steady | 0.96, 0.401, 0.4% | 0.53, **0.206**, 0.7% |
| | | 0.9 to 2.4 kW | **2.51**, 0.401, 0.4% | 0.60, 0.206, 0.8% |

The rule keeps the budget, but the bases' 30 kW must fit in the corridor's width. Under 15 kW they cannot, so the site can never run more than about half of its accelerators, whether or not its bases move. A grid's limit is usually a few hundredths of the cap, and half of the bases is about a seventh here. So the rule would idle most sealed sites, and was not kept.

Two ways are left. A second ledger, whose sums both move with the open accelerators, would pace the starts at no lasting cost, but every end would take it past its bounds. A store of energy could take the fall, and is the only one that covers ends. `TestASwingBudgetAllowsForAnyFallOfTheBases` has a sealed case.

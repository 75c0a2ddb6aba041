# A store at the feed, and the rating on a sealed site

A sealed site burnt 7 to 23% of its energy as ballast, and was no faster than under an equal cap. The largest real sites have batteries. All figures here are simulated, and pairs are goodput and ballast.

**The target was 0.977 and 0.5% on the giants. It is missed for the store that the scenario format describes, and no controller could meet it there.** It is about met for a store that stops at once, which is a field that we added.

## What the study found

A trial controller with no network, which was told each job's draws, had a store that reacted at once.

| | no store | 1 s of the cap | 10 s | 60 s |
|---|---|---|---|---|
| `dominant` | 0.946, 12.8% | 0.979, 1.7% | 0.982, 0 | the same |
| `giant-life` | 0.787, 23% | 0.793, 14% | 0.798, 9.0% | 0.806, 0 |

Power counted for more than energy: a quarter of the cap left 6.4%. A sole store's failure swung the feed by up to 3.6 budgets, so one unit is kept spare. Racks' capacitors gave 0.951, 12.0%. The rating alone gained 0.009 on ideal giants and 0.018 on rough ones.

## Why the target cannot be met with a late stop

The format's store follows its order 2 ms late, and the feed's highest instant must be within the rating, which is 7.5 MW on `dominant-store`. With no ballast, the giant's 3,200 accelerators go from 500 to at least 1,500 W in one instant, which is 3.2 MW. In its rest the feed is at 5 MW or more, since it must average nearly 6 MW within a budget of 1 MW. For 2 ms the store goes on taking what it took, so the feed carries at least 8.2 MW. The trial never saw this, because its store had no lag.

So what the store takes, plus the highest load, must be within the rating. That leaves 1.3 to 1.5 MW of the store's 3 MW. A plant that stops at once would have met the table, but we did not make the simulated plant kinder by default. Real edges are not sharp to 2 ms, and no breaker sees a tenth of a cycle, so a real operator may well choose `stops_at_once`. splay cannot know that.

| option for a late stop | result |
|---|---|
| The band is the whole corridor, and the store may charge in a rest. | The feed may be at the top as the load jumps, so only 0.6 MW is left. Worked out, not run. |
| It is never ordered to charge, so it only holds the bottom. | 0.947, 7.6% on `dominant-store`. |
| **The same, and the nodes use the rating too.** | **0.953, 9.4%.** It burns more, but is then about as fast as the same site with no store. |
| It also raises limits. | Each watt given is a watt less taken. About 0.96, 10.5%, worked out. |
| Limits stay low in a rest, and rise in steps once the job is seen to compute. | Not built. A rest that ends before the limit is down passes the rating, so it holds only by chance. A window of fixed width that slides would hold by construction, at about 0.958, 2.3% on ideal cards by our arithmetic. That is [the relay](a-sealed-feeder-does-less.md) again, which real cards are too slow for. |

## The design

**The invariant: the nodes' draw is within the corridor, widened by an allowance that the store can keep up until the last node has stopped using it.**

- **The allowance lies on top of the settings, and the ledger never sees it.** The store's band is the sum of the corridors, so the feed is between the corridor and an older one. The ledgers only remember for 4.5 s longer, or 8 s with a late stop. The study's one committed band would have replaced the feeders' ledgers, their loans and their failover.
- **Every accelerator gets the same part of its peak.** We first designed a ledger of allowances, for each node and each feeder, so that idle accelerators' parts could go to others. Offers of different times mix, so it needed two sums, and a new leader or keeper had to wait out a term. Equal parts need none of that. A half-idle site uses half of its store.
- **The energy rule is blunt**: the store must be able to run at full power for a whole order. The trial's finer rule needs to know how hard the store works, which also depends on stale bands and on its own move toward the ordered charge. So a store of under 6 s at full power is of no use.
- **The guard has no new timer.** An order carries the allowance only if it expires first, and the guard goes back to the settings as it falls back.
- **The lag's spill is taken off every bound all the time**, and not entered in the ledger, so a new keeper has nothing to recall. While the store is silent that costs ballast.
- **The term is 3 s.** Plants count whole seconds, and standing nodes ask once a second. A cut must wait for an order that is too high, so one that comes just as the store falls silent takes up to 3.5 s. With 2 s it would still be late, and no node could stand. That is a known issue.
- **No row was added to the table of bounds.** The store bounds no grant. It reads the cap and the curtailments, and holds up a cut.

The rating needed little. A sealed node uses its bucket as any other does, and tells its keeper by how much its limits' cost exceeds its mean draw. Its grant always covers its least draws, so a dry bucket moves nothing out of the corridor.

## Results

Each cell is goodput and ballast, and then the store's losses, the slowest job, and the swing as a part of its budget. All are of seed 1, and no run with a store broke a promise. None spent over 0.6% of its energy from the store. The ten seeds that were asked for were not run. On seed 2, `two-giants-rough-store` gave 0.934, 4.1% with a late stop and 0.955, 1.2% without, and the first two rows were as here. `halvard-store` gave 0.986 with no ballast, losses of 0.02%, a slowest job of 0.96 and a swing of 0.76 U. On three seeds, `real-grid` burnt 1.1 to 2.0%, and `rough-twins-stall-store` 6.9% each time. The figures for `rough-store` and `rough-twins-stall-store` with no store are the study's.

| scenario | no store | stops late, as written | stops at once | target |
|---|---|---|---|---|
| `dominant-store` | 0.954, 13.6% | 0.953, **9.4%**; 0.4%, 0.94, 0.67 | 0.978, 0.6%; 1.1%, 0.96, 0.87 | 0.977, 0.5% |
| `three-giants-store` | 0.954, 13.2% | 0.952, **9.0%**; 0.1%, 0.94, 0.69 | 0.981, 0.6%; 0.8%, 0.97, 0.88 | 0.977, 0.5% |
| `two-giants-rough-store` | 0.947, 9.8% | 0.946, **4.4%**; 0.4%, 0.92, 0.18 | 0.963, 1.5%; 0.6%, 0.94, 0.69 | 0.958, 1.5% |
| `giant-life-store` | 0.790, 26.9% | 0.798, **19.6%**; 0.8%, 0.93, 0.66 | 0.809, 0.5%; 2.6%, 0.95, 0.87 | 0.803, 0.5% |
| `store-fails` | 0.954, 13.6% | 0.953, 10.1%; 0.3%, 0.94, 0.81 | | every promise holds |
| `store-slow` | 0.954, 13.6% | the same, since the store is not used | | every promise holds |
| `rough-store` | 0.984, 0.3% | 0.984, none; 0.02%, 0.92, 0.60 | | no worse |
| `rough-twins-stall-store` | the swing breaks; 11% | 0.845, 6.9%; 0.03%, 0.88, 0.56 | | it holds; 7% |
| `real-grid` | both limits break; 10.7% | 0.898, **1.5%**; 0.2%, 0.88, 0.72 | | 1% |

A late stop is slower than no store by up to 0.001, since its spill narrows the corridor.

The rating by itself, with no store:

| scenario | no rating | rating |
|---|---|---|
| `dominant` | 0.947, 12.7% | 0.954, 13.6% |
| `three-giants` | 0.947, 12.6% | 0.954, 13.2% |
| `two-giants-rough` | 0.935, 8.5% | 0.947, 9.8% |
| `giant-life` | 0.794, 23.1%, on seed 4101 | **0.790, 26.9%** |

So it can be a loss. We think that a giant's pauses lower its mean draw, which raises the corridor just before it must fall, but have not traced it.

On a site of 40 accelerators, whose store stops at once, 3.8 kW burnt around an end at a time limit, and 8.5 kW around a sudden one.

## What the search found

`TestStoreSearch` fails a unit, mutes the store, lies about its charge by up to a fifth, and mixes those with outages, elections, dead agents, stalls, cuts and curtailments. Its first 125 seeds had 11 failures.

| fault | mend |
|---|---|
| The nodes' true bases were under the stated ones, so the band lay beside the true corridor. We had shifted it to where the load was seen, which left up to the corridor's width unknown. | The band is what lies in the true corridor for every offset that the store's meter still allows. |
| A node that counted from idle to peak widened the band, and the store used all of that. | Such accelerators narrow the band. |
| Readings from before a silence were compared with the corridor after it. | They are dropped. |
| A new leader sent an order with no known band, to end one that might be too high. | It sends one only while a cut waits, and only with a known band. |
| A late stop's bottom was lowered for a coming curtailment, and the store discharged down to it. | No order goes out whose bottom the ledgers do not cover. |
| On an unsealed site, a giant's rise passed the rating on top of a late stop. | The rating must have room for the store's power, or for the largest job. |

It leaves out three mixes that fail with no store too: nodes' faults in a curtailment, nodes' faults beneath racks' limits, and a cut that an outage delays beyond a grid's 5 s. The second was new, and is now a known issue. It also leaves out the late cut above. The sealed search of the older kind has no store, since its storm is over before a store is first counted on.

Eight bugs are planted. Of the first 60 seeds, the search catches an allowance that never ends on 26, a late stop with no room on 4, a guard that keeps the allowance and a band that is never stale on 3 each, and a lag that costs nothing on 1. It missed a charge that is believed, since the energy rule has slack, and a cut that does not wait. Those two, the lag and a missing spare have tests of their own.

The test of the cut then found what the search had not. The leader went on sending orders to a mute store, and had to count each as perhaps in force, so a cut was late at any time in the silence. A store that has not answered is now only read.

## Wrong guesses

- We allowed nothing while a ledger was overdrawn. A site that has just been sealed is so for a minute, which left `giant-life-store` at 0.783, 6.5% where it has 0.81, 0.5%.
- A node handed back one watt too many, by rounding, and then could not afford its settings. Its limit flapped 17 times a second, and its gang lost all of the gain.
- Before that, nodes kept a fifth of the store's credit as a margin, as they do a bucket's. We think that this starved the one node that once held a giant at 1,330 W for two minutes, but did not prove it.
- Standing nodes' allowances lapsed between heartbeats, because a keeper took up an offer only at its next round. It now does so at once, and a node asks early if it must.
- On an unsealed site, the band at first used nine tenths of each limit. The lag's spill then passed `real-grid`'s limit of 1% in 5 s by 16%.

## What is left

- On an unsealed site, only feedback's budget is widened. Its stand-ins and the ramp's pace know nothing of the store.
- The lower half does not make real accelerators' late ballast a guarantee, since the store is not counted on for the time that their ballast takes to return.
- A base that changes with the jobs moves the true corridor, as it does with no store.

## The rules in detail, as of 0.6.0

The store is counted on with one unit lost, and with its charge wrong by its stated error. It must have the energy to run at full power for a whole order, so the allowance shrinks as it fills or empties.

Every accelerator gets the same part of its peak, so the part of an idle one goes unused. Nodes that stand renew their allowance by their heartbeats. None stands beside a store that raises limits. There is no allowance while a cut comes into force, or under an outage cap.

A store that is 2 ms late leaves 2% of each step in a tenth of a second. The corridor is narrower by that much, up to three tenths of the narrowest limit. A store that would cost more width than it adds is not used.

splay aims to keep the charge that the largest rise could use, and room for the largest fall. A full site therefore keeps less charge than an empty one. Higher limits use only what the feed brings on average, but for a drain of at most 0.2% of the cap toward that aim.

When a large job nears its time limit and none waits for its place, the band comes down ahead of it, and the store makes up the difference. The store is then nearly empty as the job ends, and has room for the rest of the fall. On a sealed site that needs a store that stops at once.

On a site that is not sealed, a store that stops late is used only if the rating has room for all its power, or for the largest job.

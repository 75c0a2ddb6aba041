# A movement uses the budget that is in force

**Problem.** splay exists to beat one fixed limit on every card. A study of 0.5.0 (8071972e) traced nine ways in which it lost to that limit wherever power is cut, returns or is asked for anew. Only `halvard` and `rough` had been measured as the swing was mended, and both hide all nine. Every figure here is simulated, and judged by a referee that shares no code with splay. A range is over three seeds.

| small site | measure | 0.5.0 | equal cap | now |
|---|---|---|---|---|
| 1. one start on a curtailed site | goodput; jobs stopped | 0.57 to 0.58; 22 | 0.70; 0 | 0.71; 1 |
| 2. its preemption seals the site | the urgent job's wait; goodput | 159 s; 0.56 | 0; 0.70* | 0; 0.67 |
| 3. the return from a curtailment | goodput | 0.90 | 0.96* | 0.94 |
| 4. protected jobs that draw half of their peak | goodput | 0.86 | 0.93 | 0.96, with a stated level |
| 5. a large start beside three small jobs | slowest job | 0.60 to 0.62 | 1.00 | 0.99 to 1.00 |
| 6. a large start under sensors that give a mean | slowest job | 0.53 to 0.57 | 1.00 | 0.97 |
| 7. a quick sweep under such sensors | goodput | 0.54 | 1.00* | 0.57 |
| 8. a small priority in the queue | slowest job | 0.79 | 0.91 | 0.91 |
| 9. a wide job's rest during a steep ramp | swing, of the budget | 1.03 | 2.03* | 0.87 |

\* The equal cap breaks the swing there, so splay cannot have all of that gap.

## A start under a short cap

A cut stops no job, so it can leave the running jobs short of the least level. No start then succeeded until the *whole* shortage was repaid, and a job of two accelerators preempted 22.

| option | goodput on site 1 | why not |
|---|---|---|
| Admit by the standing cap during a curtailment | 0.715 to 0.720, and nothing is stopped | Any number of starts could take every job to its floor. It does nothing for an ordinary cut. |
| Preempt nothing under a short cap | 0.712 to 0.717 | The urgent job waits 86 s, and on site 2 for good. |
| **Chosen:** a start leaves the shortage no deeper | 0.708 to 0.714 | |

The victims are gone by the time that the urgent job starts, so the applier needs a record of what the jobs needed before. That is a baseline (`state/overdraft.go`). I first meant to store what the victims had freed. Another job can take those watts in between, and the urgent job would then spend them a second time. A baseline cannot be spent twice. It leaves borrowers out, or a cap that was short only until they had left would stay short.

A curtailment also takes a baseline at each step down, which any job may use. Without that, no job that ended was replaced until the order was lifted. A standing cut has no such baseline, so the site returns to the least level as jobs end. A curtailment of a named limit has none either.

**What it leaves.** The one victim waits until the curtailment is over, and the referee counts that time. So site 1's slowest job is 0.50, against 0.69. Only the first option mends that figure, and it gives up the least level.

The fault searches' check of admissions had to learn the new rule. It works out the baselines from the tasks and the victims' events. Its first draft looked for the stored nomination, and failed four seeds of 2,000: a victim that has yet to begin is gone at once, and the urgent job had started before the next look.

Small jobs that were preempted or shed now count against sealing while they wait, so their absence does not make a site one of giants.

## The ramps of a curtailment

A ramp had what a guessed wobble left of the budget, which was nearly always its least part, a quarter. [The first entry](curtailment.md#the-ramp) says that ballast has no watts to fill a dip under a cap that binds. That was wrong: a resting job's own watts can fill its dip. It was the band that would not ask, since it kept its bottom half a band under the limit.

These are twelve random sites of 96 to 192 accelerators, with budgets of 1.5 to 3 U and a cut of up to two budgets.

| the way down | goodput | slowest job | mean swing, of the budget | sites over it | ballast |
|---|---|---|---|---|---|
| by the guess | 0.941 | 0.914 | 0.80 | 0 | 0.8% |
| 0.7 of the budget | 0.958 | 0.935 | 0.95 | 3, by up to 15% | 1.2% |
| that, and the bottom a tenth of a band under the limit | 0.958 | 0.935 | 0.87 | 0 | 1.4% |

The fill also makes up what a withdrawn rating had added, so that no longer counts as depth. And a higher cap forces no draw, so the line rises by nearly the whole budget and the band sets the pace. With both, and 0.72 on the way down, those twelve sites and six tight rated ones went from 0.904 to 0.933. Their slowest job went from 0.876 to 0.910, and their ballast from 0.8% to 1.4%. **One of the eighteen reached 1.05 of its budget**, when a job that swings by 0.38 of it rested early. The chosen part is 0.7. To keep the higher bottom under every set budget, ramp or none, changed nothing there.

I guessed that any ballast would do. With a filler, which fills no exchange, five of eight sites passed the budget, where two had before. So a node now says whether its ballast is a filler. Such a site, and one with no ballast, keeps the slow way down. Under a grid's limits both ways stay as they were, since those limits hold in an outage too.

| fitted slope, of the budget | down, before | now | up, before | now |
|---|---|---|---|---|
| small jobs | 0.24 | 0.67 | 0.23 | 0.63 |
| rated, with one wider job | 0.20 | 0.70 | 0.18 | 0.48 |
| one giant, sealed (since taken back) | 0.43 | 0.66 | 0.47 | 0.58 |

The way up is still short of 0.65. The band rises only as its lows do, and stops filling those as it nears the jobs' own draw. Read from means over 20 s, the steepest 80 s of the way up now take 0.70 and 0.65 of the budget on the first two sites, and 0.45 on the sealed one. A raised cap is used by 0.8 in the first minutes and by 0.6 in the last, and a giant climbs by 0.66.

**Site 3 passed its budget on two seeds of eight, as 0.5.0 does on two others.** In the ramp's last seconds the draw dipped by 16 to 20 kW for a tenth of a second. I guessed that the wide job went to its floor as the last of the rating went, and a trace showed that the small jobs did. A striped job gets the site's level, and the local jobs make up the difference in what they hold and in what they draw over their rests. Where the limits are under the rests, they draw nothing over them. So a striped level a little over the feeder's asked them for less than nothing, and their level went to its lowest. That bound now stops at their rests.

| site 3 | seeds over the budget | widest swing, of the budget | goodput | slowest job | ballast |
|---|---|---|---|---|---|
| before | 1 of 12 | 1.02 | 0.934 to 0.940 | 0.915 to 0.928 | 0.2 to 0.3% |
| now | 0 of 16 | 0.95 | 0.933 to 0.940 | 0.914 to 0.924 | 0.2 to 0.3% |

### Faults during a ramp

An independent tester (a model) found two faults that passed the budget in a ramp, and had not at 32630efe.

**A sealed site has its former ramps again.** It had been given 0.78 of the budget on the way down and 0.96 on the way up, and the corridor narrowed to make room. In an outage the nodes follow the line alone. These are four runs of one giant and four small jobs, with two controllers down for 10 s at different times of the way down.

| the way down, of the budget | swing, of the budget | goodput | ballast |
|---|---|---|---|
| 0.78 | 0.93 to 1.10 | 0.736 | 14.1% |
| 0.68 | 0.88 to 1.03 | 0.736 | 14.5% |
| 0.6 | 0.85 to 0.99 | 0.735 | 14.5% |
| **0.5, chosen** | 0.77 to 0.90 | 0.733 | 14.4% |

Four runs that reach 0.99 are no ground for a guarantee, and the gain was 0.002. An outage on the way up gave 0.95 and 1.06, against 0.94 and 0.98 at 32630efe, so that way went back too.

**The ramp's pace is not why a stall of every job passed the budget.** Both the tester and I guessed that it was. These are eight runs of two unsealed sites, each with a stall of 15 s.

| change | swing, of the budget |
|---|---|
| 32630efe | 0.76 to 1.00 |
| the way down at 0.7, and the band's bottom half a band under the limit | 1.30 to 1.45 |
| the former pace | 1.16 to 1.28 |
| the former pace and the former bottom | 1.14 to 1.32 |
| at 0.7, with `agent/cut.go` as it was before it asked for a throttle flag | 0.63 to 0.94 |
| at 0.7, with no probes | 0.63 to 0.93 |

A stalled job's reading at its limit no longer shows that its card obeys, so the node probes the card with a lower limit. In a ramp the site's draw then dips about once a second, by 10 kW of 85 kW in one trace. Both of the last two rows take away a check that guards the cap, so neither was kept. The pace stays at 0.7, since a slower one keeps no promise here.

Each step of a ramp is a new cut, which forgets what the last probe showed. So no probe in a ramp is of use, unless some other order waits. These are sixteen runs: sites of 8 and 32 nodes, two seeds, and a stall of 15 s at four times of the way down.

| while only a curtailment waits, under a set budget | swing, of the budget | runs over it |
|---|---|---|
| every node probes at each step | 0.86 to 1.36 | 12 |
| one node in 16 probes at a time | 0.85 to 1.01 | 2, both of 8 nodes |
| **chosen:** none probes until the ramp has ended, and then one in 16 | 0.86 to 0.95 | 0 |

Goodput is 0.873 to 0.884 in every row. The slowest job has 0.84 to 0.87, and the ballast is 0.4% to 2.9%. The price is that a curtailment which falls due in a stall is shown as in force up to 24 s later. A cut that the operator orders in a ramp is probed at once, as is a named limit's curtailment, so those can still dip.

Site 3 passed its budget on one seed of eight at 0.7, by 2%, and on three at the former pace and bottom, by up to 14%. It passed on none at 0.6, but its notice then cuts the ramp to 160 s, against 154 s at 0.7. That is too small a change to count as a mend.

## A protected job's level

A protected job held its peak, for a burst that was never seen. To give it only what it had drawn scored 0.95 on site 4, and gave up that guarantee. A level that the owner states keeps both, and scores 0.958, with a slowest job of 0.90, a swing of 0.7 to 0.9 U and no ballast. The level is the job's limit, and is what a curtailment keeps for it. Admission and the node's allocation still count its peak, which is safe and wastes room on a site whose cap holds starts back.

## Four rules of the leveller

- **Known jobs say nothing of a newcomer whose faintest swing would be over twice their U.** Three shells had made a site "known", so a job of 56 accelerators got a tenth of its start's budget. Its limit then hid its swing for good. It also kept jobs at their floors that started just as a cap was raised: five of 32 random sites of that kind went from speeds of 0.41 to 0.57 to speeds of 0.94 to 0.99 under the first draft. That draft went by the known jobs' share of the sizes. A feeder that refilled beside a full one has no known job of its own, and rose by 3.27 U. The second draft asked for once their U, and a gentle job of 32 beside 32 small ones reached 3.87 U. A gentle newcomer beyond the present bound still pays that price, which is a known issue. One just short of it, such as one of those five sites, is still slow.
- **A start lasts until a sensor's mean has forgotten the draw before it.** In the study that alone gave site 6 a slowest job of 0.79 to 0.85, and a rule like the one above alone 0.47 to 0.68. To lengthen only the starts that the band had left free gave 0.65 on one seed.
- **A band that climbs keeps no margin for a sensor's mean,** under a set budget or within a minute of a start. A raised cap is then used by 0.70 of the budget, where it was 0.53, at a swing of 0.87. To drop the margin in every climb took a faint swing from 2.0 U to 2.2 U, and so did letting it fade with the distance to climb.
- **A priority of 10 has half of the largest bonus,** where a priority of 1 had. With 5 in its place, site 8's slowest job is 0.88.

## The slow climb of a coarse feeder is not mended

A thousand rated trials of the fault search were given the tightest budget and two or three feeders. In 14 a feeder took over 125 s to be fed, and the slowest took 263 s, where the search allows 300. Traces show two causes. A full fill hides the jobs' edges from their agents, which take them for stalled, so the anchor sinks to their resting draw and the climb ends early. And real dips under the fill leave only about half of the feeder's part to climb by.

| change | slow trials | slowest |
|---|---|---|
| none | 14 | 263 s |
| a coarse feeder's anchor goes by the claims, and not by the readings | 17 | 372 s |
| three times the room for edges | 13 | 255 s |

The claims are as blind as the readings, so neither was kept. The anchor needs a mean draw that a fill cannot hide.

Two later commits each had one or two of the curtailed search's 500 trials fail by this climb, on different seeds. To fill a climbing coarse band to 0.05 of its budget under its top, or to the top itself, passed all 500. But each took a single job under a budget of a sixth of its swing to 2.7 or 2.9 budgets on one seed of three, so the fill stays at 0.1. That break was not traced.

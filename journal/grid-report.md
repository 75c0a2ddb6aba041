# The grid's report is judged as it is recorded, and says what it does not know

A month has 26 million samples of the site, and 31 billion readings of 12,000 limits. A spectrum for each second of it cannot be made in the 2 s that a report may take. So the leader judges each reading against the limit then in force, and adds it to tallies of a minute, ten minutes, an hour and a day. That costs it 29 ms a second with 512 feeders, 12,000 limits and the longest windows. A report reads about a hundred intervals, and single samples only at its ends.

**Invariant.** Whichever tiers an answer is made from, it is what the samples themselves give. `TestSearch` in `internal/daemon/history` compares random periods and steps with a plain sum, through spikes, silences, stalls and elections. It passed 150 seeds, and catches five planted bugs.

## Silent nodes

| option | why not |
|---|---|
| Keep the leader's own samples | They take nodes within half a percent for all, and let a dead allocator's last word stand. |
| Call any sample with a silent node a gap | A site of 50,000 nodes would have no history. |
| Add the silent nodes' allocations | That is a guess passed off as a measurement. |

So each reading is an interval: what was heard, and what the silent nodes could add at their peaks. A limit is exceeded if the lower end is over it, kept if the upper end is not, and otherwise unproven. Swings and amplitudes have such intervals too.

The first live run showed a lowest draw of 27.8 kW on a site that never fell under 54 kW. That was one sample after the election, with half of the nodes. It was marked, but a utility would read the figure. Lows and means now leave out samples that could lack over 2%.

## A gap is what nobody wrote

A leader that dies cannot record that it did. So a sample covers the time since the one before, if that is within half a second, and all else is a gap. Lost disks and outages then need no code.

A killed leader left a gap of 1.7 s. Its last second had not been passed on, and that is just the second in which an excursion might trip its breaker. Pages are now passed on ten times a second during one. A new leader reads the last ten minutes back, so an election hides no swing.

## No allowances

The live swing's allowances and its default budget, which follows the jobs, mean nothing to a grid. Without a budget the swing is reported with no limit.

Judging only by the cap in force would hide a cut that never came into force. Judging only by the ordered cap would mix the half second of each cut with real breaches. They are two series.

Sensors' noise is not allowed for either. On 8 nodes held 50 W under their cap, the report lists excursions of up to 80 W that the plant's meter does not have. A tolerance would be an excuse, so the manual says to use a meter as the evidence.

## Wrong guesses

- Resetting every card's limit was meant to plant an excursion of seconds. The guards undid it in 0.15 s, and the report read 133 kW for 143 kW, since nodes sample at moments of their own. The test now keeps resetting, and the manual states that limit.
- The swing then seemed 3 to 11% too high. The report was right: its windows of a minute reached back to the site's start, and the test's did not.
- The page of a month took 1.3 to 2.0 s, where its figures took 0.6 s. The template spent 0.4 s on 22,000 rows, and each plot of a named limit took 0.08 s. Rows are now written directly, and three limits are plotted and not six. Together those made it 0.9 to 1.4 s.
- Six days in 20,000 points took up to 2.0 s, since steps of 30 s are made from samples. A range of over a day now has steps of a minute or more, unless a step is asked for.

## What an independent tester found

An independent tester (a model) ran real processes on mock cards, whose true draw is known. The tallies were right. Nearly every fault was in what they were given: a figure that is good enough to steer by had been taken for a measurement.

| trigger | the truth | the report said | now |
|---|---|---|---|
| A node's sensors fail. | 13.6 kW, under a cap of 12 kW | kept, at the last 11.7 kW | The agent says what it assumed, and those cards count as silent. |
| A rack falls silent. | 9.7 kW, curtailed to 7.9 kW | kept, by a word 2 s old | A sample stands for 0.25 s. |
| A rack spikes three times for 0.3 s. | three excursions | two, of 1 s each | Racks are sampled ten times a second. |
| A limit with a rating is lowered. | 7.7 kW, under 6 kW | kept, under 9 kW | A lowered limit has no rating. |
| A metered limit is curtailed. | 17 kW on the meter, for 16 kW | kept, at 15.7 kW | The meter can fail a curtailment. |
| That meter falls silent. | 13.9 kW, under 15 kW | exceeded, at 17.9 kW | The kept other load is a bound, and in no figure. |
| Nodes have meters. | 6.2 kW, under 7 kW | the rack's rating exceeded for 39 s | Racks take off the unused base, as the site does. |
| Their base load then rises. | 7.7 kW, under 7 kW | kept, at 6.5 kW | Only the whole base proves a limit kept. |
| A reading 2 s old follows a cut. | 33 kW, under 40 kW | exceeded, under 25 kW | The leader remembers its limits. |
| A sealed site is held at its cap. | the sensors' sum has noise | exactly the cap | The correction is sent, and taken off. |

The plan had been for racks to send their extremes. But racks peak at different moments, so the sum of their highs would show a UPS as over when it never was. They send their ten samples, and the leader adds them up instant by instant, 1.2 s late. That is why a killed leader loses more of them than of the site's. At 12,000 limits, on an overloaded machine, the tallies now take 85 ms a second and the adding 189 ms. Neither is on the loop of the leases or of Raft.

A sealed site that is held at its cap now shows its sensors' noise as excursions, as any other does. That is the price of having no allowances.

## A period that cuts a minute

Feeders and named limits are kept by the minute, and a minute that stuck out of the period was taken whole. So a report from 14:00:10 called a limit exceeded for an excursion that had ended at 14:00:05. Any series had the same fault once only its hours were left.

| option | verdict |
|---|---|
| Keep the limits' readings | That is 31 billion a month, or about 150 GB. |
| Keep only the readings that are over | Their space must be bounded too, so the question would come back. |
| Widen the whole report to round minutes | It answers a question that nobody asked, and an old period would grow by hours. |
| Call every such limit unproven | It withholds verdicts that the records prove. |
| **Judge by the times of the tally's excursions** | Chosen. It stores nothing new, so it mends old records too. |

The price is that the period's own worst figure is unknown when the minute's lies outside it. The report then says "at most", and gives no time. A search of random periods finds no false verdict. At first it left 77 of 800 unproven, half of its histories having dozens of excursions a minute. Keeping more than 8 apart would settle those, but 12,000 flickering limits would then send about 9 MB a second to the other controllers, by our estimate.

## A rating's debt across an election

Only the site's debt was carried on, from its last stored reading. A feeder or a limit has no stored readings, and with 12,000 limits its tallies are stored only once a minute. So each term now has one small record of the debts that are not 0, stored ten times a second while they are few. The site's debt moved there too.

- A paid debt stays in the record as 0 for a while, or an older term's record would bring it back.
- A legacy that came late was added to the count, which overstated it if the draw had been under the cap meanwhile. The count that would have been is the greater of the new count, and the legacy plus all excesses since. That can be applied twice, so a leader whose store was behind reads the legacy again when it has caught up.
- Named limits lack about three seconds around an election, which is a third of a usual rating. If a debt was open when a gap began, its upper bound now grows as if the rating had been used in full. So 5 s, a gap of 2 s and 5 s more at a rating of 10 s is unproven, where it was kept.
- No gap used to pay anything back, so 8 s at the rating on each side of an outage of 30 s was called exceeded. The strict lower bound has nothing drawn in a gap. But a usual rating is only 2.5 s of the cap, so every election would then wipe the debt. The first 5 s therefore count as drawn at the cap, and only the rest as nothing.

## The rules in full

The manual gives only what a reader needs in order to act. These are the rules of 0.6.0 with their special cases.

- `rating/…`: The energy over a cap that has a surge rating, divided by the rating's duration. It is carried from one leader to the next. The first five seconds of a gap count as drawn at the cap. The rating is unproven if it could have run out in a gap, and its count begins again after one of over a minute. the same
- **Nothing is excused.** A cap's limit includes its surge rating, and that is all. So a cut shows under `ordered/` for as long as it took, and a new limit on the swing judges the window that ends as it is set.
- **Only a meter is evidence of what the feed carried.** The other figures are the cards' sensors and each node's base load. A draw that is held at a limit is often read just over it. That is an excursion only if one reading is six standard deviations of the stated noise over, or if a smaller excess lasts, as one deviation does for 4 s. Nodes are read at slightly different instants, so an excess of under 0.3 s and 5% is also unproven if the draw was moving by that much. They understate a spike of under 0.3 s.
- **A gap** is over half a second with no sample, and is never filled in. An amplitude is not measured in a window that has one. A meter has gaps of its own, where its readings are over 1.5 times its `meter` apart, and is listed as not measured if it sent nothing. Named limits also lack about three seconds around an election or a change of the racks.
- **What is only stated proves nothing.** A figure leaves out the base load that nodes' meters have lately shown unused, and the other load of a limit that has a meter. A limit that has no room for those is unproven.
- **A silent node's draw is in no figure**, nor is that of an accelerator whose sensor has failed. Each figure says how many there were, and what they may add. They make no swing, and a low or a mean leaves out the samples to which they could add over 2%. To stop counting a node that is powered off, declare it so.
- **Rows are joined** if they are under a second apart, or are very many. A joined row has the first start, the last end, the worst figure, and how long they lasted in all.
- **An outcome is of the period alone.** So are the figures, while single readings are kept. Feeders and named limits are kept by the minute, and old records by longer intervals. Where a period takes a part of one, the report says so, and the low, the mean and the high are of the whole interval. If its worst reading lies outside the period, the worst is given as "at most", with no time, and with no limit if that changed in the interval. If its excursions were too many to keep apart, the outcome may be unproven.
- A late reading is judged by the limits of its own time, as far back as the leader's election or its last 128 changes.

# Keeping the swing by construction

Figures are simulated unless they say otherwise. Pairs are goodput and ballast, and B is the budget. The current ones are in `docs/results/goodput.md`.

## The problem

Feedback kept the swing. On sites of a few giant jobs it broke a set budget in 15 of 36 runs, by up to 2.8 B, and nine of those runs had no event at all. An outage made a step of 3.95 MW on a site of 6 MW. On 15 scenarios of open bugs, with a fixed budget and five seeds, it broke 33 of 75.

Until a reading and a write have passed, a stall looks like a healthy site. So only least draws that are already in force can help.

## The design

`internal/power/corridor/doc.go` has the invariant and the protocol. These were the choices.

**One ledger for each feeder, at its primary, with a fixed part of each limit.** A ledger in the replicated state would survive failovers by itself, but every hand-over of the relay would be a commit. A ledger on each node would need no protocol, but a small job would then take as long to start as a whole site does to fill. Neither was built. Fixed parts mean that a job on one feeder moves only at that feeder's pace. Giants are striped, so they lose nothing.

**A least draw counts only up to the node's floor allocation.** Falling to the allocation is then inside the corridor, and the lease protocol needed no change for it. The first plan was to make a sealed node's limit its allocation, which would take a handshake for each node.

**A successor learns the past from the nodes.** The study had it only narrow for a window. That blocks every start for a minute after each failover, and ends the guarantee meanwhile. Each node's own range is enough for a standing corridor. Under the relay those add up to far more than B, so each grant also carries the feeder's past.

**The node delays a start, and not the leader.** That holds through a change of leader, and needs nothing stored. The price is that a job shows as running while its accelerators warm.

**Sealed nodes use no surge rating.** A bucket that ran dry would lower limits under the least draws.

## Each step's gain

Seed 1. The trial ran straight on the plant, with one ledger and no network. The ideal has perfect knowledge and instant limits.

| site | feedback | trial, standing | trial, relay | product, standing | product, relay | ideal |
|---|---|---|---|---|---|---|
| `dominant` | 0.948, 11.4% | 0.947, 12.8% | 0.949, 10.3% | 0.946, 12.8% | 0.946, 10.7% | 0.957, 8.8% |
| two giants | 0.949, 9.2% | 0.947, 12.7% | 0.954, 7.9% | 0.947, 12.6% | 0.947, 9.7% | 0.964, 2.6% |
| three giants | 0.947, 8.4%, broke | 0.946, 12.4% | 0.955, 7.2% | | 0.947, 8.6% | 0.970, 2.4% |
| two on rough cards | 0.911, 6.6%, broke | 0.927, 8.5% | 0.926, 8.9% | 0.936, 8.5% | 0.933, 7.8% | |
| three, under a grid code | | | | 0.947, 15.0% | 0.947, 13.9% | |

The trial's figures and feedback's are means of three seeds. Sealing `halvard` gave 0.948, 16% in the trial, against feedback's 0.978, 0%. A standing corridor on 100 generated sites gave 0.919, 5.2%, against 0.941, 0.14%. So sites of many jobs keep feedback.

## Why the relay stops short of the trial's

The aims were 0.953 with 8% for two and three giants, 0.948 with 10.5% for `dominant`, and 13% under the grid code. **The relay meets none.** [Loans](loans-between-giants.md) came later, and got round the argument below. The trial also moved limits: a resting giant went down to 600 W, and a computing one up to 2,000 W with a least draw to match.

That cannot hold through an outage. When leases end, borrowers are down after 0.5 s and lenders are up after 1.3 s. With two giants of 1,800 cards, the draw in between is 1,800 × (600 + 1,482) + 400 × 1,482 W, or 4.3 MW. That is 1.7 B under the corridor's top. So a least draw above the allocation cannot count, and the resting giant cannot fall below about 1,000 W.

Limits could still move above least draws that count. That saves no ballast. On paper it gains about 0.005 of goodput for two giants and 0.003 for three, since seeing a rest and passing the watts on takes about 450 ms of it. A lender that kept its low limit through an outage would run at 0.7 of its speed, so each loan needs an end that the nodes keep by themselves. The simplest sound form is a loan that lasts only as long as its lease, and is made only while the ledger counts the feeder's whole charge as its upper sum, since the leases then bound the top. It is not built. Nor is any lock of giants in counter-phase, which the ideal needs for most of its gain.

The grid code's amplitude of 180 kW becomes a width of 277 kW, because the worst draw in a corridor is a square wave. The true amplitude is about a third of the limit. A ledger of the spectrum could use a wider corridor while giants rest, but an outage may freeze the corridor at its widest, so that would be no guarantee.

## Which sites to seal

| rule | result |
|---|---|
| Giants hold half of the accelerators. | It leaves three of the open bugs' scenarios, of many very quick jobs, at 1.3 to 2.6 B. |
| Also if feedback reckons that a stall would pass the budget. | It also sealed a quarter of `giants-limit`: 0.939, 16.2% against 0.967, 3.2%. The reckoning takes up to 45 s to settle. Dropped. |
| Jobs with cycles under a second count as giants. | Those three keep 0.43 to 0.76 B, and burn 10 to 22% where they burnt 4 to 13%. `giants-limit` keeps feedback. Chosen. |
| A giant can move the draw by a tenth of the budget. | All 75 runs of the open bugs' scenarios keep a fixed budget. But an independent tester (a model) found healthy sites of 32 and 64 jobs sealed: 0.947, 10 to 14%, against 0.973, 0%. |
| A giant can move it by a quarter. | Those sites keep feedback. So do two of the open bugs' scenarios, of brief dips and of a sweep that ends in one instant, and they break on all five seeds unless the operator seals them. The sweep's jobs are the same part of its budget as the healthy site's are, so no rule of sizes tells them apart. Chosen. |
| Jobs of one size and cycle count as one giant, if sealing would slow none and burn at most 7%. | Cycles do tell them apart. All 75 runs keep the budget. The brief dips go from 1.10 B and 1.4% to 0.83 B and 7.2%, and the sweep from 4.3 B and 8.2% to 0.90 B and 1.1%. The 7% was chosen with those two in view. A deep sweep, or one under a binding cap, keeps feedback and its risk. Added. |

A site whose limits were still rising looked cheap to seal, and so did one whose jobs were being cancelled. So the jobs must be at full speed, and are judged as if they filled the site.

## What failed, and wrong guesses

- **The throttle flag as the sign of a giant's phase.** A gang across two feeders is throttled only on the one whose limit is a watt lower. Three giants burnt 9.1% or 10.9% by chance. One card with no least draw gave 8.7%.
- **A turn for the giant that will rest next** gained nothing: 8.67% with and without.
- **The relay used all of the ledger's room**, so the limits stayed where sealing had put them: 0.939 on `dominant`. A fall now leaves room for the way up.
- **Warming all waiting jobs together** started none of 40 in the first minute. They now go one by one.
- **Widening the corridor before going back to feedback** lowered the draw for six minutes, and feedback then raised it by 1.15 B. The nodes now let their least draws fade under feedback.
- **Sealing was a step of 2.4 B.** A node whose orders had yet to act counted from idle to peak, so any rise looked free.
- **A silent feeder's peaks emptied the other's share.** The witness has no least draw to hold its limit up, so it went to the floor and took its gang along: 0.73. A node that is heard now always has its allocation.
- **A restarted agent put its ballast out** in the moment between its lease and its server's first answer.

An independent tester (a model) and the search of the whole stack found these:

- **A cut never came into force** if it was ordered as a feeder changed its primary. The keeper waited for the recount, the recount for the nodes to come down, and the nodes for the keeper's orders. A server with no keeper now tells the nodes to keep within their allocations.
- **A restarted agent put out its idle accelerators' ballast**, by up to 3 B. The keeper first remembered it, which failed if the keeper changed too. The guard now leaves its least draws to the next guard and agent. That showed that a real guard, unlike a simulated one, had dropped them at every restart.
- **A new leveller lowered the limits under the fading least draws**, by 1.45 B. The old one, left in place, stepped by 2.35 B under a slack cap. The node now keeps its limits up to those least draws.
- **A raise that waited for its watts took them from the node's other accelerators**, and so from their least draws. This was a wrong guess at the next one's cause, but a unit test shows it. The ledger's search gives every node all the watts that it wants.
- **A job with a priority moved the feeders' shares**, and with them the allocations under the least draws: 1.18 times a limit, with no fault. A sealed site's shares now ignore its jobs.
- **A job never began on a lost accelerator**, which was never ready.

The search with reckless proposers found four more. A job could start under the limit that its card had while it was closed. An idle node that was heard late shifted the present sums and not the past ones. A least draw above the allocation made an idle node's draw follow its lease. And a frozen agent could carry out an old keeper's order after the new one had counted it as steady. The wait for that is now a minute, which is an assumption and no proof.

These were mended later:

- **Turning the seal off swung by 1.8 B.** The new leveller wanted so little that one feeder lost two thirds of its allocations. Holding the shares for a minute left 1.45 B, because the agent put the fill on the job's own rest while the leveller put it on the fading least draw. With both mended it is 0.92 B, and goodput is 0.945 where it was 0.906. Keeping the old limits too gained nothing.
- **Dead agents blocked a new keeper for ever**, and so an idle site went on burning. They are now pooled. The bound that follows from the invariant gave the pool the whole budget when the other nodes were idle, so each grant also tells how wide any node has been. The dead agents' own ballast still burns: a guard cannot tell whether its job has ended, and no ledger would count its fall.
- **Noise contradicted the corridor.** A feeder's sum is now taken to be at the corridor's edge if it is past that by no more than the sensors' stated error.
- **Sealing a site while its jobs were being cancelled swung by up to 2.9 B.** Pacing the stops until the first orders hold left 1.5 B. Always counting the minute's highest draw left 1.08 B, and halving the first orders' width gave 0.97 B.

## Not shown

No real accelerator has run under a corridor. A filler follows a fall late, and neither it nor a power floor reaches over nine tenths of the limit. So real nodes report their ballast as soft, and the status then never says guaranteed.

## The rules in detail, as of 0.6.0

A job is a giant if it can move the draw by a quarter of the budget, from idle to peak. Jobs with cycles of under a second count as giants too, since they all stop before feedback can answer a stall. So does a sweep of jobs with one size and one cycle that together draw more than the budget, but only if sealing would slow none of them and burn about 7% or less. The site is sealed once giants hold half of the accelerators in use, or would if the largest queued job started. A site that could not pass its budget even from idle to peak is not sealed. One that is stays so until that has not been true for ten minutes. Feedback then takes over, and the least draws that are left fall by half of the narrowest limit in a minute.

If you have set only a grid's limit, the corridor keeps the default budget too, unless the jobs are too few to pass it. Its width in a minute is then 0.93 of the 3 U that the nodes have seen.

A limit on an amplitude counts as a limit on the swing of about 1.5 times as much, or of as much if its band reaches above 1 Hz or down to one cycle a window.

Each feeder's allocator keeps the sums of its least draws and of its limits for as long as the longest window. For every limit, the highest upper sum less the lowest lower sum in its window stays within the feeder's part of the limit. A feeder's part goes by its nodes' floors. No reading enters this ledger.

While a ledger is past a limit, the corridor only narrows, and no job starts on that feeder. That lasts for one window after agents restart, and for up to two beside dead ones, unless the other feeders can lend all that is lacking. An agent that is only late costs nothing, since its guard keeps the least draws.

A node whose agent is dead or frozen keeps its least draws until an accelerator has had no job for a minute, or for the longest window. Its guard then lowers them in each window by the width that they had, and by 2% of the node's part of the limits. That takes minutes if the agent died during a job, and can take hours if it died after one.

# A hang is a lull in which work would have shown

## The problem

Hangs are a tenth of the incidents that one large site has published (ByteRobust, arXiv:2509.16293, read second-hand). splay said "possibly hung" after five minutes, recorded no event, and ended nothing. In a simulated site whose giant hangs, the giant lost all of the rest of the run.

Ending a job that works is worse than missing a hang. The invariant is: **an attempt is judged hung for some time only if, for all of that time, no rank has worked or been held to a limit that could hide work, and most ranks had readings in which their own work would have shown.**

All figures here are simulated. `TestHangSearch` draws a site of six nodes that is plain, has a swing budget or is sealed. Half have rough sensors. Four jobs ask to be ended after 10 to 30 s, and one truly hangs, among up to three faults: caps at the floors, curtailments, elections, outages, bad sensors, loss, late telemetry and stalls.

## Options

| design | result |
|---|---|
| The leader's existing pulse, from rank 0's report every 3 s | Not built. A gang keeps its slowest rank's pace, so rank 0 looks at rest when splay holds another node at its floor. A new leader would also begin the count again, and no rank could be named. |
| Each rank times a lull, by the levels that the agent uses to share out power | 15 false hangs in 80 trials. Those levels take a steady job's noise for an exchange of 1%, and ballast on a job that sets up for work. For sharing power, such errors cost only a few watts. |
| Levels of its own, and trust in the throttle flags once they have been seen | 14 false in 120. Flags that were seen at a low limit say nothing at a limit over the job's need. |
| Trust in the flags only where the job was seen to want more than the limit | 2 false in 120. A flag that came late was dated to a raised limit. **The giant's hang was missed**: one rank of 42 took a reading of ballast for work, once, and began the count again. |
| **The same, but a faint sign of work only makes that rank unsure, and most ranks must be sure** | Chosen. 1 false in 200, from sensors with no noise at all that froze. Such a reading is just what a hung job gives, so the search now freezes only noisy sensors. The giant is ended 1.2 s after its span. |

The fourth row matters most at scale. Among 131,072 cards some reading is always high by chance, so no rule that one reading can break will ever see a giant hang.

A search on fresh seeds then found one more false hang in 100 trials. A job computed for 45 ms in each 300, and its readings, 100 ms apart, fell between its bursts for over 20 s. A real sensor has such a fixed beat of its own, so reading at random times would not help. A rank is now never sure of a lull unless it has lately seen work last for 150 ms.

Another 200 trials found one false hang. A broken sensor was believed for a moment, and taught a job of 900 W a draw of 1,700 W, so ballast at 1,100 W seemed to hide nothing. A rank now forgets its working draw when it goes blind, and learns nothing for 3 s afterwards. Each new batch of seeds has found a new kind, so more are likely.

An independent tester (a model) then ran about 710 fresh trials, and seven failed. Those that were traced had one cause: in a stall of the site, only one job was seen to rest, and it was ended as a lone hang. Two rules mended six of the seven.

- A job counts as working only if a rank has lately said so. Ranks on silent nodes report no lull, and had passed for working. A new leader waits 7 s for that word. Without the wait, each election passed for a stall and began the count again.
- One job's ballast explains the jobs that are hidden only if that job has more accelerators than all of them. Otherwise they count as stalled too.

The price is a few more misses: on the same 241 seeds, 175 hangs were ended where 180 had been. The table below is from before these rules. Seed 50307 was left: its job hung just as a stall ended, and was ended 3 s early. Ballast had begun the other jobs' counts again, so the stall seemed to be over while all of them still rested. A stall now lasts for as long as most jobs rest.

Seed 1109 showed one more false hang. Under a low limit a job's bursts lasted over 150 ms, and the limit then rose. A burst now counts by what it would last at full speed.

## What it finds

Of 200 trials, these hangs were ended within 30 s of the span. The median was 1 s late.

| site | exact sensors, no fault | rough sensors | with faults |
|---|---|---|---|
| default budget | 12 of 12 | 10 of 10 | 50 of 52 |
| an operator's budget, not sealed | 9 of 11 | 7 of 13 | 33 of 53 |
| sealed | 5 of 12, with either kind of sensor | | 17 of 36 |

The misses that were traced are ballast's. It takes the hung job's place at nearly the job's own draw, and a job that was not held back by its limit sets no flag.

## Peeking beneath the ballast

So one accelerator of up to five ranks now burns just so much less that work would show, and most of those ranks speak for the job. Five bounds the cost for a giant. Only a job with `--stall-after` peeks, so no other site's draw has changed. On a sealed site the node only asks, and the ledger decides. On any other, the rank's other accelerators burn the difference, and the job's draw may fall by 0.5% at most, since every job of a stalled site peeks at once.

These are the hangs that were ended within 30 s of their span, in the same 150 trials. The 47 under the default budget were all ended throughout.

| build | sealed, of 46 | an operator's budget, of 57 |
|---|---|---|
| no peeks | 26 | 33 |
| peeks just under the job's draw | 36 | 35 |
| and the 0.5%, and peeks by a job that has yet to be seen at work | 35 | 40 |
| peeks down to the draw of an exchange | 35 | 35 |
| shallow again, first in line for the corridor's room, and with the job's limit held up | 38, and one false hang | 40 |
| **and a peek goes under the latest burst's draw, and stays for five minutes** | 40 | 39 |

- **A deep peek hides the neighbours.** Its width comes out of theirs. With no other job seen to work, the hang then passed for a stall of the site.
- **A shallow peek trusts the job's known draw.** In the false hang, that had been learnt from ballast in the first seconds, so the peek stayed over the job's real work.
- **A peek that ended at the first sign of work was 20 s late the next time.** The corridor had given its room to others, and gets room back only as its window passes.
- **The corridor itself hid some hangs.** It takes a resting job's limit down to the floor, where an exchange looks like work that is held back. Such a job now asks for a limit a little over that.

## A hang in the set-up, and agents that restart

A set-up that hangs draws what one does that loads data. It also draws what a small model does as it trains, under a fifth of the range, so a fixed bound such as half an hour would have ended working jobs. But a job that has once been seen to compute has shown both that its work can be seen and how long it sets up. A later attempt gets three times as long, and at least five minutes, since it may load a checkpoint that the first did not. That covers the restarts, which are nearly all of a giant's set-ups.

`TestStopSearch`, which mixes hangs with restarts and all the other faults, found one more miss in its first 100 trials. A gang hung 3 s after a restart, while its limit was still 790 W. A third of the way up to that draw is under the 500 W of its exchange, so the hang passed for work for ever. A draw that a limit held back no longer lowers that threshold.

An independent tester (a model) found the rest of that kind in seed 13. One rank was held to 1,050 W, so the others drew as much under higher limits, with no flag. The gang hung after two cycles, and their threshold of 483 W was under the exchange. For its first 20 s of work, a gang's rank now takes half of the way up and not a third. To lower nothing in that time would cover every pace, but would end a light job that begins with a burst. So a gang that is paced to about 800 W or less, and hangs before its rhythm is known, can still be missed.

An agent now leaves the next one what it has learnt of each task's work, in the file that already carries the meters.

## Wrong guesses

- That a job of which nothing is known should not count in "most of the site's jobs". In a stall of the site one job was ended as a lone hang, probably because ballast hid the others. But counting such jobs as stalled missed the hang of a large job, whose ballast hides its neighbours. They now count if a second job is seen to rest, or if none is seen to work.
- That the search could demand that a stall of the site be told in every trial. A job that draws as much when it waits as when it works shows no stall, so trials with a stall now give every job a deep exchange.
- That the first pause could be excused. Nothing tells it from a hang, so the span must be longer than it. Later pauses are stored with the job, and outlast leaders and attempts.

## What is left

A job that hangs in its first set-up is not ended. A small job on a site that is not sealed may have no room to peek. The leader could share out such room, as it alone knows how many jobs rest. No real accelerator has been tried: what a rank draws as it spins in a collective is taken to be no more than in an exchange.

## The rules in full

The manual gives only what a reader needs in order to act. These are the rules of 0.6.0 with their special cases.

- The set-up of an attempt, until it has computed for 2 s. The job's reason is `idle`. But once an attempt has computed, a later one is ended if it sets up for three times as long, or five minutes if that is more, and then for its span.
- A pause that is at most a quarter longer than one from which the job has come back. That excuses at most twice the span.
- A stall of most of the site's jobs. The span counts from the end of that stall.
- Time in which splay's own limits or ballast could hide the job's work, or in which one of its nodes is silent.
- Where ballast draws nearly what a job with `--stall-after` did, up to five of its accelerators burn a little less, so that work would show. That adds 3 s or a twentieth of the span, and on a narrow corridor up to a minute. On a site that is not sealed, a small job may have no room for it. A hang is then found late or never, as it is on a site that is held at its floors. A hang that keeps the accelerators as busy as training does is never found.

**Since then.** [A new leader watches for a whole span, no set-up is ended, and lighter work is no hang](what-a-new-leader-knows.md).

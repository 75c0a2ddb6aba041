# Agents that restart in a stall still break the swing for gentle jobs, or under a tight budget (54f62d33 is a partial mend)

An independent tester (a model) found it, and its report follows. [The fix](#the-fix) comes after that. Figures are simulated unless it says otherwise.

Promise 4; 22ae9d5f removed the whole row. No regression: before the fix seed 1 of these gave 6.9 U and 135 kW. Trigger: the fix's own (a stall of 50 s, all agents restart 10 s in), on 12 nodes with 48 jobs of 2. It is rare.

On 1f4bce9b, by `splay sim` and the referee, in minutes that no fault touches:

| site | with the restart | stall alone |
|---|---|---|
| exchange_w 1700 | 4 of 4 broke: 3.4, 8.85, 3.6, 4.3 U | 0 of 3 (2.0-2.25 U) |
| exchange_w 1850 | 4 of 4: 3.0-3.3 U | 0 of 3 |
| default jobs, swing_w 15000 | 4 of 4: 15.1-18.2 kW | 0 of 3 (10.5-13.1 kW) |
| default jobs, swing_w 30000 | 0 of 3 | 0 of 3 |

Of 12 generated sites with these events, one broke by splay's verdict (seed 5550013, 3.2 U; the referee passed it), where five did before.

Traces (causes not confirmed by a patch):

- Seeds 1, 4 at 1700 W: on resuming every card is at its peak for 0.3 s (192 kW; 183 with no restart), so the limits of dormant tasks are not held to the band's top.

- Seed 2: from 7 s after the restart the fill drains to 0 and the draw sinks to 127 kW, under the jobs' own rest (163). That fits `wakes` (agent/shown.go:55), whose `!t.resting && > restShows` ends dormancy after 5 s for a task that was never seen to rest.

- Under the budget the fill comes back 7 kW lower than before the restart, and stays there, while the band's top is where it was.

Beside it: a plain restart with no stall, at 1850 W, disturbs the draw for 40 s (down to 160 from 188 kW), past the 30 s allowed: 3 of 4 seeds, 3.6-4.6 U (seed 1 before the fix: 6.9).

If not mended, restore a narrower row with an expected failure.

## The fix

There were five causes.

| cause | fix | what it gave |
|---|---|---|
| A little ballast passed for a gentle job's work, which ended its dormancy. | A dormant task counts at its rest, and wakes only on a reading or a flag that ballast cannot explain. | At 1,700 W, 3.4 and 8.85 U became 1.8 and 1.85. |
| An empty rhythm understated what the job would draw, so the fill was too low and the limits too high. | A dormant task is taken to draw all of its limit. | Under 15 kW, three seeds of four keep the budget, where none did. |
| A moment at the floor outweighed all the exchanges in a young rhythm's record. | For a minute, readings under the recalled rest are not learnt. | By itself it only put off the trouble at 1,850 W by that minute. |
| A job under a low limit looked paused, and the floor became its rest. Ballast then hid the mistake, and U came out many times too high. | A reading that a limit explains is no pause. | At 1,850 W, 22 to 29 U became 4 to 7.6. |
| Delays were served, each of which took a gentle job far under its exchange. | Such a job begins none while it is dormant, or for a minute afterwards. | At 1,850 W, 1.4 to 2.8 U. With no stall, 1.3 to 1.7 U, where it was up to 4.6. |

The first fix alone made the site of 1,850 W much worse than the tester's 3.0 to 3.3 U. One seed still passes 15 kW by 3.2 kW, half a minute after the jobs resume. `TestJobsThatResumeAfterARestartKeepATightBudget` shows it, and it is the only one of 40. Every rhythm is known by then, and up to three jobs serve delays at once. The forecast is twice wrong by two or three jobs' edges of 3 kW, while the band's margin is 2.4 kW. With no restart, the worst of 40 seeds is 14.1 kW. No mend was tried, for lack of time. A band that kept two edges free while delays are served would be the next step.

At 1,700 W, goodput (0.88), ballast (1.3%) and the slowest job (0.66) are the same. The tests are `TestAgentsThatRestartInAGentleStallKeepTheSwing`, `TestAgentsThatRestartBesideFaintJobsKeepTheSwing` and `TestAgentsThatRestartInAStallFillItForATightBudget`.

**On the large sites.** With this fix and the six that came with it, `halvard` is the same (0.9781, 0.57 U, no ballast, slowest job 0.95). `rough` keeps its 0.9438, no ballast and 0.79, and swings by 1.10 U where it swung by 1.15. So they were not run for each.

## What is left for gentler jobs

An independent tester (a model) found that an exchange of 1,900 W still breaks two seeds of three, by 3.3 U. At a sensor noise of 2%, a plain stall of the jobs of 1,850 W swung by 6.9 U on real processes, with no restart, and the simulator shows the same from before this fix. By its reading, no task claims to be paused, since the swing is under what one reading can tell. So nothing fills the stall, although the feeder's sum shows it. It was found too late for a mend to be tried. `TestAStallOfVeryGentleJobsKeepsTheSwing` shows it.

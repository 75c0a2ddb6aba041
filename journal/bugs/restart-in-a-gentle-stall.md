# Agents that restart in a stall still break the swing for gentle jobs, or under a tight budget (54f62d33 is a partial mend)

This bug is open, and `TestAgentsThatRestartInAGentleStallKeepTheSwing` shows it. An independent tester (a model) found it, and its report follows. Figures are simulated unless it says otherwise.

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

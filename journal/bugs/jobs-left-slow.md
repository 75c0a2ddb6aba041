# Irregular jobs stayed slow under a cap that did not bind

**The problem.** On 100 jobs with irregular phases of 8 to 20 s, rough cards, and a draw of half the cap, 3 to 7 jobs ran at 0.23 to 0.64 of their speed for all ten minutes. A static cap ran every job at full speed. All figures are simulated.

**The trace.** One slow job's limit was 236 W from its seventh second to the end, where it wanted 1,300 W. It had been first seen in a long rest at 229 W, with room under its limit, so that was learnt as its need. When it woke, it drew the 240 W that the limit let through. Two rules then kept it there:

1. The need follows any higher draw, so it became 242 W. The rule that forgets a need asks whether a limit *above* the need bites, and the limit was now under it.
2. The wanted limit was 244 W, but the agent does not write a change of under a step, which was 34 W on these cards.

A study's guess, that a job which rests near its floor is not seen to wake, was nearly right. The wake-up was seen, and the throttle flag was set.

| change | seeds with a job under 0.93 | slowest job | goodput | worst swing | ballast |
|---|---|---|---|---|---|
| none (five seeds) | 5 of 5 | 0.23 | 0.964 | 2.41 U | 0.18% |
| A: a draw that fills its limit above the need makes the agent forget the need | 8 of 10 | 0.23 | 0.977 | 2.21 U | 0.16% |
| A, and B: a limit is always raised to the need, however small the write | 0 of 10 | 0.951 | 0.985 | 2.30 U | 0.18% |
| the same, with B only for needs under 97% of peak (chosen; five seeds) | 0 of 5 | 0.950 | 0.984 | 2.12 U | 0.20% |

A alone fails where the limit that was spared a write lies under the resting draw's own margin, so that waking raises the draw by nothing.

**What failed.** B for every need raised the swing of faint jobs under sensors that average, from 2.38 U to 2.50 U over eight seeds. Their limit is held just under the peak on purpose, and the spared write had been holding it a little lower still. A need that close to the peak has nothing to hide.

**What is left** of the slowest job's loss is mostly the start of the run, when every limit rises from the floor.

## A lone job at its floor after its probe

A developer (a model) found a case on mock cards that failed in 4 of 6 runs: with writes of 30 ms a card, a steady job's limit fell to the floor for about 2 s. Their guess was that the limit's own changes were taken for edges. In simulation it was the probe. A job that is probed gets 0.6 more than the level, so where it is most of the feeder, the level falls by that much. When the probe ended, the level came back at the pace of slow writes. The level now goes back at once to where it was. To quicken its rise for 0.3 s instead did not work, since the probe also raises the stall's alarm, which slows the rise.

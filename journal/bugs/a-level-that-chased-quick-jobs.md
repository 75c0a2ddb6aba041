# A level that chased very quick jobs

An independent tester (a model) compared [the narrowing band](../narrowing-by-the-undershoot.md) with fa28a8c2. All figures are simulated.

**The problem.** On 160 jobs of half a second, whose cards are slow to write, the narrowing band lost half a point of goodput and burnt twice as much. The cause was older. The level was lowered for a foreseen peak, and acted in the trough after it. The band's top follows its lows, so it fell, and the level fell again: by a third in two seconds, though no real peak had come near the top. The narrowing then remembered that dip for a minute.

A cell gives the mean goodput, swing, ballast and slowest job, and then the runs that passed 3 U. The 40 varied sites have cycles of 0.4 to 0.8 s, and over a third of them stall or take checkpoints. The hard sites are eight of those that swung widely with no stall, each on four new seeds.

| change | that site, on 19 seeds | 40 varied sites | 32 runs of hard sites |
|---|---|---|---|
| fa28a8c2 | 0.942, 2.03 U, 1.0%, 0.89; 1 | 0.913, 2.56 U, 3.0%, 0.89; 12 | |
| the narrowing band | 0.937, 2.07 U, 2.2%, 0.88; 2 | 0.911, 2.40 U, 3.5%, 0.88; 10 | 0.965, 2.42 U, 3.8%, 0.92; 5 |
| A stall's alarm takes back the undershoot that came just before it. | 0.941, 2.10 U, 1.2%, 0.89; 2 | 0.911, 2.47 U, 3.3%, 0.88; 11 | |
| That, and the level stays where it is while the peaks are a tenth of the budget under the top. | 0.958, 1.54 U, 0, 0.91; 1 | | |
| Chosen, alone: the level falls by at most 0.03 a second while the peaks are under the top. | 0.956, 1.63 U, 0.2%, 0.91; 0 | 0.917, 2.39 U, 3.3%, 0.89; 11 | 0.974, 2.40 U, 2.7%, 0.93; 3 |
| The same, but only until an undershoot is seen. | 0.956, 1.69 U, 0.3%, 0.91; 1 | | 0.971, 2.29 U, 3.1%, 0.93; 2 |

My first guess was that the narrowing was at fault. Weakening it saved ballast, but widened the swing of the hard sites. A level that stays where it is falls all at once when it is let go, and that starts the same collapse.

**What is left.** The chosen rule wins goodput, but the varied sites break about as often as before. Most of those breaks are the onsets of stalls and checkpoints. So are those of the generated sites 850012 (3.59 U), 820258 (3.38 U, and 3.13 on fa28a8c2) and 702455 (3.02 U, and 2.62), which were run before this rule.

## A clip that cost more than it gave

The narrowing band's commit also lowered the clip under sensors that average, from 0.97 of peak to 0.96. On eight seeds of jobs with a faint swing, that took the goodput from 0.9923 to 0.9903, and the slowest job from 0.973 to 0.970, with no ballast. The mean swing fell from 2.28 U to 2.16, but the widest rose from 2.61 U to 2.91. The clip is 0.97 again.

# The status says what a rating would gain, and what the swing budget costs

**Problem.** A rating is worth up to 9% more work, but splay may not assume one, and nothing told an operator whether to ask for it. Nor did anything say what a tight swing budget cost.

**Design.** In each round the leveller already knows the level that its grants allow. It now also finds the one that a rating of 1.1 would allow, bounds both by the watts that the cap has to spare, and turns the rise into work by the jobs' learnt speed curves. The time that jobs give up to keep out of step counts toward the swing. A job's own slowdown by cause could not serve, since it gives all of the loss to one bound, and does not say what lifting that would leave to the next.

**Check.** The truth is a second simulation with a rating of 1.1 for 10 s, or with a budget too wide to bind. The figures are percent more work, as said and as true. The table was made before the delays were counted.

| site | rating | swing budget |
|---|---|---|
| rough cards, with 1.3 and 1.55 times the cap in nameplate | 3.4, 3.9; 8.6, 8.7 | 0, −0.2; 0, 0.1 |
| mixed work at 1.5 | 5.1, 4.4 | 0, 0.2 |
| ideal cards at 1.4 | 2.9, 2.1 | 0, 0.1 |
| a slack cap | 0.3, 0.4 | 0, −0.3 |
| a slack cap and a tight budget, rough and ideal | 0.6, 1.1; 0.2, 0 | 1.4, 0.7; 1.2, 1.4 |
| the same with no ballast | 0.2, **2.6** | 3.0, 2.7 |
| a tight cap and a tight budget | 5.4, 5.2 | 1.2, 1.0 |
| six generated sites that nothing was fitted to | within 0.9 | within 0.1 |

So the status names a figure only from 1%, in whole percent.

**What failed.** Taking the rating's relief as a tenth of the cap said 9.3 on mixed work, where the truth was 4.4: idle and resting nodes use none. Worked out for each node it said 6.8. It was still a fifth to four fifths too high wherever the cap was tight, so it is now multiplied by 0.75, which is fitted to the first rows. On a small site with a tight budget the estimate was 0 and the truth 1.3. Counting brief dips of the level made that 0.3, and counting the delays 0.8.

**Not covered.** On a sealed site no node follows the leveller, whose figure was 11.7 where the truth was 4.8. It says nothing there. Nor does it count jobs that wait for the ramp.

## The rules in full

The manual gives only what a reader needs in order to act. These are the rules of 0.6.0 with their special cases.

- While the cap holds jobs down and has no rating, `splay status` estimates how much more work they would do under `1.1x10s`. With a rating, the nodes' own meters gain more still.
- While the budget holds running jobs down, `splay status` estimates how much work that costs. The figure leaves out jobs that wait to start, and a sealed site has none.

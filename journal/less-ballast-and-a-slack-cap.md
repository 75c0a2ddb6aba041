# Less ballast on generated sites, and a narrower swing under a slack cap

All figures are simulated, on a machine that others shared.

## Where the ballast goes

Release 064e19d burnt 0.221% of the energy on 200 generated sites (seeds 5001 to 5200), and the median site burnt 0.05%. The aim was a mean of 0.2%. The seventh of the sites that have a stall, or a quick sweep with checkpoints, burn 0.68% each, and over half of that is needed just to reach the band's bottom. So the savings had to come from the others. These are 27 sites that burn from 0.08% to 0.8%:

| change, each by itself | ballast | mean swing | goodput |
|---|---|---|---|
| none | 0.305% | 1.77 U | 0.9391 |
| no node stands in for a late job | 0.234% | 1.75 U | 0.9393 |
| a stand-in acts 1.7 deviations after the start is due, not 1 | 0.317% | 1.76 U | 0.9391 |
| no cushion | 0.292% | 1.77 U | 0.9391 |
| half the fill for foreseen falls | 0.303% | 1.79 U | 0.9391 |
| half the fill for surprises | 0.270% | 1.79 U | 0.9390 |
| the fill is let down five times as fast on slow cards | 0.291% | 1.75 U | 0.9393 |
| chosen: 0.7 of the usual surprise is not filled, and the fill is let down three times as fast | 0.261% | 1.80 U | 0.9389 |

On 140 of the hard sites, the chosen pair took the ballast from 0.682% to 0.644% and the mean swing from 2.08 to 2.10 U, and none broke. It took a stall of half the jobs from 2.91 to 3.00 U, so in a stall the whole surprise is still filled. That last condition is not in the figures above.

Standing in costs the most, and is what keeps a stall's onset inside the budget, so it stays. I guessed that it burnt because jobs are late, and was wrong. It burns in the dips between a quick job's first micro-batches, before the node has seen the start.

**An open question.** While a node stands in, it cannot tell its job's draw from the least draw, and reports all of it over the exchange's as ballast. On three of these sites the feeders reported 2 to 2.5% where 0.4 to 0.7% burnt. The records and the results use the plant's own figure. The status and its metrics use the nodes', and so overstate ballast on such sites. [Most of that was mended later.](bugs/ballast-was-overstated.md)

## What failed: a slower fall of the level at a stall's onset

In a trace of seed 5156, the level fell by a fifth within 0.25 s of the stall. Lower limits act sooner than ballast, so that deepened the dip. Holding the level from the first sign of alarm, and letting it fall at 0.3 a second in place of 0.7, took that site from 3.33 to 2.75 U. But over the 140 hard sites the mean moved by 0.01 U, and seed 6549 went from 2.48 to 3.20 U. Nine runs of the open bugs' quick jobs got no better. It was not kept.

## A cap that does not bind

`halvard-slack` was to swing by under 3.29 MW. Its wobble was too wide to be shaved, so only the band held it, and the band is that wide by itself.

| option | swing, seeds 201 to 203 | goodput | writes a card a second |
|---|---|---|---|
| before (seed 1 alone) | 3.24 MW | 0.9996 | 3.9 |
| take the tips off, for 0.15% of peak | 2.97 to 3.47 MW | 0.9994 | 4.7 |
| shave in full where the grants afford a level of over 0.95 (chosen) | 2.35 to 2.79 MW | 0.9985 | 6.3 |

Shaving a wide wobble [costs goodput under a cap that binds](goodput-against-the-roofline.md), and is still not done there. It also widened the swing under sensors that average, and made a node's lease flap on an overloaded site. So it is done only while the loop is quick and every node has its lease.

## What failed: a lower top where ballast has burnt

Each peak lifts the band's bottom for a minute. So a feeder that had lately burnt 0.2% of its draw let its top reach 0.15 budgets over the anchor, and not 0.55. On twelve sites that were chosen for burning, such a rule saved over a tenth of the ballast. On seeds 881001 to 881060 it saved far less: 0.237% for 0.242%, with a goodput of 0.9317 for 0.9319, a mean swing of 1.76 U for 1.78, and a slowest job of 0.948 both ways. It also took a site with brief dips from 2.54 to 3.17 U, so it was taken out. Commit 4ffdb5a2 has it.

On the twelve sites, letting the fill down three times as fast gave 0.643% for 0.659%, and filling less of a chance dip gave 0.663%. Both are within the noise.

# Wide faults, and twins that resume from a stall

All figures are simulated, and are of one run unless a count is given. Draws are parts of the cap. The wide faults are on a full site of 500 nodes and two feeders.

## Two thirds of the nodes are cut off

**The problem.** The draw fell by 0.30 in a second, where it had fallen by 0.14 at 18f9e967. Goodput during the fault was 0.88, where it had been 0.94.

**The cause.** A feeder keeps what its silent nodes held until the other feeders cover their peaks, beside what it covered before. But nodes that are cut off together are found silent over several rounds. In each round, what the feeder had begun to cover for the first of them was added to what all of them held. That came to more than its share, so the nodes that were still heard went to their floors. Their band then remembered that low for a minute.

**The fix.** Nodes that fall silent within 0.3 s of each other are one wave, and only what was covered before the wave is added.

| | step in 5 s | goodput from 60 s | slowest job | ballast |
|---|---|---|---|---|
| before | 0.297 | 0.9440 | 0.870 | 3.7% |
| one wave | 0.174 | 0.9641 | 0.934 | 3.7% |
| and a silent node's floor leaves the band's limit | 0.174 | 0.9621 | 0.933 | 3.6% |

During the fault the site now works at 0.94 to 0.95. The last row was not kept. One feeder had taken the loss of its nodes' floors for a cut, and so burnt nothing for 4 s, and I expected that to be the rest of the step. It burnt more, and the draw fell just as far.

**What is left.** The aim was a step of under a sixth. The nodes that are heard come down to a level of 0.63 for about a second, since their grants afford no more until the pledges end. A later trace of the levellers agreed. The lower feeder's grants afforded 0.51 for half a second, its fill was full, and it drew all that it was granted. So the leveller has nothing left to give, and the mend would be to free a silent node's expired lease sooner.

## A quarter of the agents restart

**The problem.** A restart of 2 s took the draw to 0.75, and it needed three minutes to return. At 18f9e967 it needed 20 s.

**The cause.** A node that gets a lease joins the band's history as if it had always drawn what it reports. A new agent's first request has no reading yet, and reports an idle node. So the band took the feeder to have drawn a fifth less all along, and held it there. I had guessed that the nodes came back as if from their floors, and they did not.

| rule | draw a minute later | what it cost |
|---|---|---|
| before | 0.75 to 0.82 | |
| a node joins with its mean draw on its allocation | 0.92 to 0.95 | 9% of ballast for that minute. The band still had the dip of the fault as its low, so its top came down to its bottom. |
| and a feeder rejoins if a tenth of it does, and not only a half | 0.94 to 0.96, from 20 s on | 10% of ballast for 15 s |

The second change removes a condition, and uses [the rule for a whole feeder](returning-power.md#a-band-that-began-too-low). The step is 0.156. Goodput from 60 s to 150 s is 0.970, and the slowest job's 0.935.

## A thousand identical jobs resume

**The problem.** `rough-twins` with a stall of 8 s swung by 4.0 to 4.4 U, and by 3.7 U with no standing fill. The low came 9.5 s after the jobs resumed, at the end of a shared rest.

**The first cause.** A stall's bunch was expected to surprise only while it was over 0.4 of the swing, and it faded over 10 s by the clock. The twins are still in step then. So the fill fell from 0.88 to 0.60 for a start that was foreseen, and the jobs came some tenths of a second late. The bunch is now also what is about to end together beyond chance, and it has no threshold.

**The second cause.** Under a fill, a delay waited until the start was due, and not until it had come. When all jobs were late, the delays put out their ballast before any had begun. A delay now waits until the start is seen, unless the job is so quick that it could be resting again by then.

| rule | full size | an eighth of it, two seeds |
|---|---|---|
| before | 4.25 U, goodput 0.838, ballast 11.4%, slowest 0.85 | 3.3 U on the first |
| the bunch lasts while the jobs are in step | 2.62 U, 0.838, 11.6%, 0.85 | 2.91 and 3.14 U |
| and a delay waits for the start | 2.52 U, 0.841, 11.3%, 0.86, on another seed | 2.73 and 2.92 U |

An eighth of the size has the same thousand jobs, of two accelerators each. It shows the bug in 30 s of one core, and the full size takes over 3 minutes. With the stall at 45 s and not 120 s, even the full size did not show it. A third seed of the small site, with three controllers, went from 3.29 U to 3.00 U, and is a known issue: its low is now the onset of the stall, and its high is the burst that the twins' phases share. `rough-slow-writes` with the same stall has 2.56 U, a goodput of 0.880, 8.0% of ballast and a slowest job of 0.83.

**The cost** is ballast wherever jobs are in step. Each cell has goodput, swing and ballast.

| scenario | before | after |
|---|---|---|
| `short-stall` | 0.9442, 2.62 U, 2.74% | 0.9432, 2.57 U, 3.28% |
| `live/stall` | 0.9144, 2.46 U, 5.74% | 0.9145, 2.50 U, 6.24% |
| `live/lock` | 0.9867, 1.09 U, 3.19% | 0.9862, 1.07 U, 3.58% |
| `slow-sweep` | 0.9766, 2.41 U, 1.60% | 0.9771, 2.52 U, 1.78% |
| `first-checkpoint` | 0.9957, 2.39 U, 2.33% | 0.9958, 2.36 U, 2.46% |
| `sweep/twins-100` | 0.9292, 0.81 U, 0.17% | 0.9287, 1.00 U, 0.18% |

No slowest job lost more than 0.0012. `small`, `small-site-sweep`, `sweep/rough-100`, `uneven/two-kinds` and two generated sites did not change. The larger scenarios were not run again.

## Not mended

**The standing fill** is what took `rough-twins` from 0.963 and 2.2% of ballast to 0.951 and 7.0%, and `rough-slow-writes` from 0.985 and 0.4% to 0.973 and 4.4%. Without it a stall of the second swings by 3.2 to 3.5 U, and with it by 2.6. A lighter fill, of 1 − 0.33 ÷ onset, gave 0.963 and 4.1%, and 0.981 and 1.8%. But it let very quick jobs reach 3.12 U on one seed of two, so the fill is as it was. Those figures are of 8071972e.

## The loss of the controllers

**The problem.** In `blackout` the draw rose by 4.8 MW in a second, where the aim is 3, or 0.05 of the cap. It rose by 0.07 in 0.2 s as the pledges ended and every node took its allocation. As the controllers came back it dipped and then rose by 0.08, since each node put out its landing's ballast in one step, before the higher limits had acted.

**As the pledges end,** the jobs' own draw on their allocations is about what the site drew while the pledges held it down. So the whole rise is ballast, and can be put off at no cost in work. A node now burns a quarter of its fill then, and all of it 4 s later. To take the allocation slowly would have cost about a ninth of the work for as long as it took, and was not built.

**As the nodes may borrow again,** each goes from its allocation's level and its landing's fill to the offer's over 1.5 s.

These are the steepest rises in a second, on sites of 200 nodes whose network is lost for 12 s, with the widest move in 5 s after them. Goodput moved by under 0.001, the slowest job by 0.001 at most, and the ballast by under 0.3 points.

| site | before | now |
|---|---|---|
| the brief's density | 0.129, 0.146 | 0.083, 0.145 |
| a cap a sixth lower | 0.104, 0.112 | 0.063, 0.112 |
| a cap a tenth higher | 0.158, 0.165 | 0.133, 0.173 |
| rated | 0.080, 0.104 | 0.065, 0.104 |
| an outage of 0.6 s | 0.175, 0.189 | 0.161, 0.175 |

Sites so small wobble by 0.05 in a second with no fault. On `blackout` itself the steepest rise in any second is now 2.8 MW, with a goodput of 0.902, a swing of 1.52 U, 0.35% of ballast and a slowest job of 0.90. That is one run. A full site whose nodes all have jobs came to 3.5 MW when the first fill was 0.4 and not a quarter, and was not run again.

**What failed.**

- Only the nodes that had lent their allocations eased their ballast at first. Those are resting as the outage begins, and computing by the time that their pledges end, so that gained only 0.005 on the first site. Every node now goes by the end of its pledge.
- To let the fill alone fade took the rated site to 1.10 of its cap for half a second. A fill is a part of the draw at the new level, so the level must rise as slowly.
- On the rated site the pledges hardly hold the draw down, and the eased ballast made a dip of 0.07. So it is not eased under a rating.

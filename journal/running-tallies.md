# Tallies in place of scans, in the leader and the state

## The problem

A study of release 8071972e profiled real controllers on the state of 125,000 sealed nodes under 12,000 limits. The leader took 1.7 cores with nothing to do. Of all the controllers' time, the history's sums up the wiring were 22%, the search for raises 10%, and `NarrowestCorridor` 8%. Submissions ran at 850 to 1,240 a second, and a fifth of their time was `NeverFits`.

All timings here are from four cores of a busy Intel virtual machine, and are good to about a third.

## The changes

| change | why |
|---|---|
| The overshoot of the nodes' floors is a running tally. | `NarrowestCorridor` read every node, several times for each steering. |
| A table joins nodes to racks by id. | The wiring lists names, and a lookup by name missed the cache several times. |
| The nodes' records are in a paged array, and not in a tree. | Ids are given out in turn. A clone still shares the pages. |
| The history keeps each limit's paths for as long as the tree stands. | It traced them again for each of up to 40 sums a second. |
| A job's model is judged once for each model of the site. | It was split into words again for each feeder. |
| A round of the scheduler keeps the limits above each rack. | It made three lookups for each limit above each held node. |
| The leader rests between rounds while a gang of 1,024 nodes or more holds its room. | Each batch of the gang's ends waited for a round. |
| The silent nodes are summed up a rack at a time, and ten times a second only if another scheduler needs that. | See [below](#a-site-that-is-coming-up). |

`go run ./tools/digests` compared the first seven with the commit before them. Of 1,543 digests one differed, of a test that took its cases in a map's order. No scenario there has a gang that is wide enough for a rest. The last change was not compared.

## What each gains

These are `BenchmarkLongestWiredTurn` and `BenchmarkWiredSubmission`, with the longest turns in ms. The first and last columns are of three runs side by side, and the others of one.

| | 8071972e | the tally, and racks by id | and the array, and models once | all |
|---|---|---|---|---|
| Ceilings are raised in every rack. | 569 to 762 | 469 | 454 | 313 to 435 |
| A rack with raised ceilings is cut. | 290 to 332 | 264 | 193 | 129 to 262 |
| A hall is cut. | 80 to 110 | 66 | 50 | 40 to 41 |
| 500 racks are curtailed at once. | 1,141 to 1,659 | 1,725 | 983 | 987 to 1,118 |
| The leader is lost. | 146 to 175 | 146 | 128 | 88 to 101 |
| One submission is applied, in µs. | 144 to 160 | 173 | 74 | 63 to 78 |

`BenchmarkAGiantsRestart` takes a gang of 32,768 nodes through its start, its ends, a wait of 5 s and its restart. The last two changes to the rounds took the leader's planning in it from 11.8 s to 2.1 s, and the longest turn of the start from 1.6 s to 0.7 s, in one run each. They were not measured apart.

`tools/fullsite -submissions` had three controllers, two allocators, 864 agents and the 64 clients all on the four cores. It took 1,068 submissions a second before, and 1,551 and 2,360 after. The allocators' scans were made cheaper meanwhile, so not all of that gain is from here. **The target of 5,000 is not shown.** The profile is now flat: applying the submissions is 14% of all the time, and most of that is still `beyondCorridor`, which packs the job onto a sorted list of every feeder.

## A site that is coming up

`tools/fullsite` tells the leader that every node is alive, so it hid a scan of the silent ones. That was found only after the full site's live run had failed in its start. With 115,000 nodes silent, and 1,000 more heard each second, the leader summed them all again for each plan of reservations. `BenchmarkAWiredSiteComesUp` gave the state's loop 5.2 s of work in 5 s, and now gives it 1.3 s. Its longest turn fell from 161 ms to 65.

## What was not done, and wrong guesses

- **A change of every rack is still one turn.** Slices that are worked out only when they are read would pass the row's test, which counts the bytes of one command. But the leader would still tell its Host of every node in that turn. To end that, the Host must be given the limits' shares and not each node's slices.
- **A round still takes a hold out of the pool and gives it back.** To keep it out between rounds means that every edit of a held node, and every reason for a wait, must know of the hold. The rest bounds the leader's time instead, and costs other jobs up to 0.3 s while a giant waits.
- Splitting a model's name with an iterator was meant to spare its allocations. It allocated as much, and a submission took 173 µs.
- A search by interpolation for a limit's share would halve its 20 steps at best, since the slices are rounded to whole watts. It was not built.
- The unsealed request and the simulator were not worked on.

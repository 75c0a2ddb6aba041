# Does a gigawatt site work as it is really built?

## The problem

The runs at 50,000 and 125,000 nodes had ideal cards, two levels of limits and small jobs. `tools/gigawatt` has rough cards, five levels, a grid's limits and one job on a quarter of the nodes. [The results](../docs/results/scale.md#a-gigawatt-site) have the figures.

## What stood in its way

I expected the product to refuse the site, or to be quadratic somewhere. It did neither. The profile is flat, and all that needed mending was in the lab, but for the barrier.

| fault | mend |
|---|---|
| No event could hit an allocator. | The target `allocator`. |
| `splay bench` refused to strike a node among packed agents. | Such a node gets a process of its own. |
| Each change of a member's limit went to every machine, and could scan all 32,768 members there. This was found by reading. | A plant tells only of its lowest limit, which a tournament tree keeps. |
| A job that started again on another machine was credited with only the larger of the two machines' work: 45 s, beside others' 66 to 68. | Each attempt is counted once. |
| The giant's ranks would have begun over 8 s. | [They are woken](gangs-start-at-a-barrier.md#waking-the-ranks-of-a-giant). |

The simulator takes 27 s for each second of this site at best. All its servers run on one goroutine, which is 45% of the work, so more than three cores gain nothing.

## The giant waits for its slowest feeder

Each feeder has a fixed part of the swing budget, and a gang runs only once all its feeders have let it start. These are of 1,080 simulated nodes on 15 feeders.

| | 14 feeders have begun | the last has |
|---|---|---|
| the first start, 5 s after the limits were set | 9 s | 34 s |
| nodes lost 25 s after the submission | 3 s | 34 s |
| nodes lost 100 s after it | 3 s | 3 s |

The long waits seem to end as some earlier low draw leaves the minute's window. At 12,500 nodes the site as a whole never used over 55% of its budget. So feeders that could lend each other budget should start a giant sooner. That was not tried.

## Live, at 1,728 nodes

The same faults ran on four `splay plant` processes of one busy machine, with fragments dropped and 1% loss. No promise broke in either whole run, but neither came within 0.005 of the simulator's goodput.

| run | goodput; ballast | simulated | what differed |
|---|---|---|---|
| first | 0.599; 11% | 0.607; 9% | 35 other nodes lapsed briefly while the struck nodes' processes started. The machine was short of processor. |
| second | 0.469; 15% | 0.598; 10% | The giant did not run again in the 69 s after its nodes came back. |

The cause of the second was not found. The draw stood flat under much ballast, as in the waits above, and the later faults may each have prolonged such a wait. Shorter runs, with only the loss of the nodes, did not repeat it.

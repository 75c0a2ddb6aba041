# Keeping a cover where nodes lend their floors

**The problem.** A mixed site whose nameplate is 1.79 times its cap, with a rating and node meters, dipped by 200 kW for 0.3 s with no fault. That was 4.3 U. All figures are simulated.

It was taken for a regression, since fa28a8c2 gives 2.3 U on that seed. But that program gives 5.2 U on another. My first guess was that all the meters had gone late together, because their refunds vanished. They vanished because the feeder's cover had run out, and a node with no cover has no rating.

## The causes

On this site the share is 36 kW, and the nodes lend 135 kW from under their floors. A cover must keep 2.8 kW for each node that has not pledged.

1. **Healthy nodes lost their pledges.** A node whose bucket is emptying spares a few watts less at each ask, and renews its pledge only if the answer makes that up. The pool was empty each time.
2. **One missing pledge passed for many.** A feeder does not save up for more than its room, in case its nodes are only changing servers. That room had come to leave out what jobs need for the least level, and was −16 kW.
3. **Saving starved the floors.** While the pool was kept, more nodes fell into the first case. Eight silent nodes became 22 missing pledges.
4. **Nothing lowered the limits for a cover.** The jobs' own edges freed about 60 kW a second, and the cover had 0.6 s left.
5. **Ballast deepened the dip.** A light node that burns takes its whole floor back, which costs the heavy jobs far more than it burns. So the draw fell, and the fill rose again.

## What each change gains

The changes are numbered as the causes are. Each cell is goodput, slowest job, ballast and swing.

| changes | the 268-node site, no fault | 8 nodes silent | 12 nodes silent |
|---|---|---|---|
| none | 0.797, 0.73, 0.05%, 4.30 U | | |
| 1: the pool keeps a little for floors | 0.804, 0.77, 0, 1.60 U | | |
| 2: the room is that over an equal level | 0.805, 0.82, 0, 1.73 U | | |
| 1 and 2 | 0.804, 0.77, 0, 1.60 U | 0.766, 0.74, 0.95%, 4.95 U | |
| and 3: floors are served while saving | | 0.801, 0.77, 0, 1.71 U | 0.759, 0.74, 0.80%, 4.94 U |
| 1, 2 and 4: the level falls by the deficit | | 0.765, 0.74, 0.92%, 4.96 U | 0.760, 0.74, 0.87%, 4.94 U |
| 1 to 4 | | 0.800, 0.77, 0, 1.70 U | 0.799, 0.77, 0, 1.63 U |

On a site of 100 nodes with 4 silent, changes 1 to 4 were **worse than none**. Three of four seeds swung by 7 U either way, but the fourth now burnt 5.7% for a minute before any fault, since the lower level lit the ballast of the fifth cause. With no fill for a node that lends while others use its watts, six seeds give 0.786 to 0.789, a slowest job of 0.83, 0.05% and at most 2.50 U. A stall of 8 s there went from 0.689, 0.73, 4.0% and 7.0 U with no change to 0.730, 0.80, 2.4% and 2.6 U with all.

With all five and no fault, 16 seeds at a ratio of 1.79 swing by at most 1.89 U, three each at 1.77 and 1.81 by 1.80 U, and seven of a site where every card trains, at 1.50, by 1.61 U.

## What is left

When a tenth of such a feeder's nodes fall silent at once, the cover can still run out before their floors are saved. With 7 of 100 that broke the swing on 1 seed of 21. Under a rating of 5 s, 3 of 50 give 3.5 U, which the allowance for those nodes excuses. Not tried: a longer cover, and a reserve that is always kept.

## A network that turns slow

When halvard's round trip goes from 1 to 150 ms at once, the draw falls by 7.8 MW in 0.6 s, and the swing is 6.2 U. No lease lapses. The manual calls the path healthy while nodes have their leases, so the verdict is right to call the promise broken, and it was not eased. The draw is 3.5 U down after 0.4 s, before any ballast has acted. The likely cause is that raises are asked for one old round trip ahead, and so come late. No fix was tried. On a tenth of the site, round trips of 50, 100 and 150 ms give swings of 7%, 9% and 11% of the cap.

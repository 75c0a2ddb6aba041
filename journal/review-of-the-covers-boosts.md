# A review of the boosts in a cover

Commit 709e115b changed what a cover keeps for the nodes that have not pledged. It had kept `Highest × min(Ever, their weight)` for their boosts. It now first takes off `Ever` the protected watts of each node that it counts as pledged or confirmed. That is part of the proof of the cap, so a reviewer (a model) who had not written it tried to break it. It holds.

## Why

`Ever` is more than a bound on a sum. It can always be split into one term for each node, which is at least both the protected watts P that the node had as the epoch opened, and any P that its allocation may still rest on.

- An open adds `Grown`, which is the sum of each node's own rises.
- The last step of a recount may lower it to `Basis + away`. The term is then P for a node that confirmed, and P plus its weight for one that did not.

So what is left after taking off some nodes' P still covers all the others, provided that the P taken off is the one that the epoch opened with. Two rules see to that. A change of P is a reweighing, after which the node counts for no weight, and so for no P, until the next epoch. And a server makes no cover while its records are older than the latest epoch that followed a reweighing.

| attack | why it fails |
|---|---|
| A protected job starts on a pledged node, while a silent one has a boost. The new P is not in `Ever` yet. | The node counts for no weight. |
| An allocator's records still show a job that ended before the epoch opened. | It makes no cover from them. |
| A silent node still has the boost of a job that has ended. | That is in `Ever`, though not in `Basis`. |
| A stopped node counts as confirmed. | Its P is in `Basis` like any other, and to resume is a reweighing. |
| A restore forgets the boosts. | Every node then counts at its peak. |

## The model

`test/model/protected.pml` has a second server when `COVERS` is set. Its Book and its records are each of any age, and it makes a cover with any nodes pledged. The first three attacks are its planted bugs, and spin finds each. The last two rest on reading alone. With two epochs it holds in all 9.2 million states. A search of three was stopped after 100 s, unfinished.

The first model broke with no bug planted. It let the coverer use a confirmation that had been judged by newer records than its own. The program judges each by its own record, and forgets it when that changes, so the fault was the model's.

The rest of that commit changes only what is withheld for silent nodes' peaks. No cover rests on that.

## The same count in what is withheld

One seed in a hundred still left a job at 723 W. Its feeder had a share of 16.5 kW, and withheld 9.95 kW as the most that a silent node's allocation could be. Of that, 4.95 kW was the boost of a protected job on a node that was heard, which took its own 5.6 kW too. What is withheld now goes by the same remainder of `Ever` as a cover does.

# What was left of the old cluster kept the restored one down

**Found by** an independent tester (a model), on real processes. A third fault of this kind is in [the entry on addresses](moved-controller-had-a-twin.md).

**An allocator started afresh some 80 times a second** while one controller of the old cluster ran on with no majority. Foundings have no order, so each controller offered its roster as the later one. A controller now offers its roster across foundings only while most of its voters answer its pings.

**Controllers with empty disks never joined the restored cluster**, because they had kept the id of the first cluster that answered them. An empty disk now goes over to another cluster that lists it, once the first has had 1 to 2 s to take it in. It stays with one that has a leader or has only just been founded. A controller that waits for one of another cluster says so.

Ordering foundings by their date was rejected: clocks need not agree, and the ids of earlier releases are random.

**Cost.** None that was measured. Two clusters that each have a majority still pull allocators back and forth.

**Tests.** `TestOnlyAControllerWithAMajorityAnnouncesItsFounding` in `controllerd`; `TestEmptyDisksLeaveTheOldClusterForTheRestoredOne` and `TestAControllerOfAnotherClusterIsNamed` in `consensus`.

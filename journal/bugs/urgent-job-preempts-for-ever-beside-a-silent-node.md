# An urgent job preempted for ever beside a silent node

An independent tester (a model) followed up a doubt in the entry on guarantees. One node of five died under a cap that could power all five. An urgent job stopped small ones, which started again 18 times in 40 s.

**Cause.** There were three. Watts were kept for a waiting job only if the caps bound with every node heard. While its victims were stopping, the job's trial start asked those that remained to free all of its watts again, so it stopped more and then lent its room. And a job whose room had gone was tried as if its victims had only just freed their watts.

**Fix.** Watts are kept whenever silent nodes' peaks leave a cap short. The trial takes the stopping victims as gone, and a job that needs new victims counts on none of its old ones.

**Cost.** Beside a silent node, fewer jobs pass the front one.

**Test.** `TestAnUrgentJobKeepsItsVictimsWattsBesideASilentNode`, `TestASweepTakesNoWattsFromAGangBesideSilentNodes` and `TestTheQueueSettlesWhereItOnceLooped`.

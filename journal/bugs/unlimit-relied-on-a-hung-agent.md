# `splay unlimit` relied on a hung agent in the shadow

**Found by** an independent tester (a model), on real processes. It was a gap in [having a second run report again](second-unlimit-told-nobody.md).

**How it showed.** A node was taken back after a backup, and its agent went on in the shadow and then hung. After the restore, `splay unlimit` neither reported nor warned. The operator forced the cap for another node, and the limits allowed 21,183 W under a cap of 18,500 W.

**Cause.** The command left the report to any agent in the shadow that held the node's record, whether or not that agent could make it.

**Fix.** It reads the record without the lock and enrols all the same. It saves nothing, since the mode on record is already right.

**Cost.** With the controllers down, it now waits 5 s and warns beside a healthy agent in the shadow too.

**Test.** `TestUnlimitOfStandInCardsDoesNotRelyOnAnAgentInTheShadow`.

# A moment of standby ran a store flat

**Found by** an independent tester (a model), on real processes. After one second of standby on a sealed site with a steady load, the store went from 50% to 0% in 55 s. 0.6.0 did not do that: [the trial of a doubted store](../trusting-a-store.md#counting-on-what-it-has-shown) brought it in.

**The cause.** The trial lowered the band's top until the store had shown its whole power, which a steady load never asks for. It did so at any charge, and even where the surge rating left no room to use what the store gives. The room under that rating was also reckoned from the lowered top, and so was too large.

**The fix.** The rating is applied first. Each side is tried only while the charge is within a tenth of its target, or of the nearest to that which it has been. A bound about the target alone would not try a store that began low until it had recharged.

**The cost.** A store that real work has taken far from its target shows its power on that side only once it is back.

**Test.** `TestAMomentOfStandbyDoesNotRunAStoreFlat`. In simulation the charge ends at 50% and 21%, against 50% and 19% with no standby. Both were 0%.

# A guarantee waited behind another project's watts

An independent tester (a model) had a cap power 17 accelerators of 32. One project's job of 12 waited for an ordinary job's watts. Another's job of 4, within its guarantee, reclaimed nothing for about ten minutes.

**Cause.** A job that could make no room kept its nodes from every later job but a reclaimer, and its watts from all.

**Fix.** A reclaimer passes both.

**Cost.** The blocked job may have to reclaim from fewer borrowers later, as it already did when accelerators were short.

**Test.** `TestAJobThatLacksWattsKeepsNoOtherProjectFromItsGuarantee`.

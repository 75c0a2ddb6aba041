# After a cut, a pod that replaced another stayed at its floor

**Found by** an independent tester (a model), with 20 mock accelerators in use and a cut to power for 19. The new pod passed the gate and stayed at 229 W, while the other Jobs rose from 350 W to 429 W on its watts.

**Cause.** A gang's reservation takes back the watts of a pod that ends. The state admitted its next pod only if that fitted beside all the running jobs at the least level, which the cut ruled out. That rule is right for a gang that had not begun, and the state could not tell the two apart.

**Fix.** From format 6 on, a reservation records the most accelerators that have been admitted in its place. Up to that many are admitted again wherever the reservation still covers them. To hold the pod at the gate was the other way, but a gang that lacks one member wastes the watts of all the rest. This first form [spent the watts twice](a-replaced-pods-watts-were-spent-twice.md), and the record is now of watts under each cap.

**What it costs.** The invariant of admission has an exception, and `TestSearchForAnAdmissionOverBudget` allows just that, by a count of its own. The jobs that had risen on the pod's watts come down again.

**Test.** `TestAfterACutOnlyAMemberThatReplacesAnotherIsAdmitted`.

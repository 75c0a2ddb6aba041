# A new LimitRange made running pods with no accelerator hold power

An independent tester (a model) gave a namespace a default accelerator while a workload of 16 pods with none ran. A job of 8 then waited for power, with 0 of 17 accelerators in use.

**Cause.** The check applied today's defaults to every workload, though a default reaches only new pods.

**Fix.** A pass says in its message which default it counted, and an admitted workload keeps that one. So a default that is removed while its pods start frees no watts either. A LimitRange's time of creation would not do, since one can be edited.

**Cost.** Pods that an admitted workload makes after the default has risen were counted only once they ran, until [a later fix](kueue-risen-default.md).

**Test.** `TestAnAdmittedWorkloadKeepsTheDefaultThatItWasPassedWith`.

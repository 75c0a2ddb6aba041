# Slurm and Kueue were asked to shed too late, or never

An independent tester (a model) found that a rack's curtailment shed no Slurm job, and that one of the site asked Slurm 2 s before it was due.

**Cause.** The connectors offered jobs only once the site or a feeder was short, and then only 256. The existing test had set the offers by hand.

**Fix.** They offer in every call, so `splay flex` and an order's answer count those jobs too. A named limit can be short. The leader also sets `short` from the order on, for schedulers that follow the earlier rule. A job is now shed before the cap falls, so Kueue would have had it passed again at once. Claims are therefore weighed against the curtailments, by the rule of splay's own queue.

**Cost.** A call may be 2 MiB long, of which the offers take up to half: about 17,000 gangs of Kubernetes or 40,000 of Slurm. From an order on, a job that may not be shed and has no short time limit waits if the order could not be met with it.

**Tests.** `TestSheddableJobsAreOfferedBeforeAnyCut`, `TestALowerRackShedsAGangBeneathIt`, `TestAClaimWaitsIfACurtailmentCouldNotBeMetWithIt` and `TestAGangThatIsShedAheadOfACurtailmentStaysAway`.

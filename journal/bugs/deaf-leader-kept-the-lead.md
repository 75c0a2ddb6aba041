# A leader whose pings failed kept the lead

**Found by** an independent tester (a model), on real processes. One controller's second UDP port was blocked. It showed no problem, and once it was elected it heard of no node and started no job.

**Cause.** Fitness to lead looked at Raft and the disk, but not at the Host, through which all news of the nodes comes.

**Fix.** A controller whose Host has had no majority for three seconds, while Raft has had one, is unfit. It hands on the lead, fails `/readyz` and names the port. The wait keeps a partition of both from being reported as this fault.

**Cost.** The queue stands still for those seconds.

**Test.** `TestALeaderWhosePingsFailHandsOnTheLead` in `controller`.

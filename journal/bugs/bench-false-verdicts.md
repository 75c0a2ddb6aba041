# `bench` and `sim` gave false verdicts, or died at the start

**Found by** an independent tester (a model). `bench` passed a run in which a guard crashed, and its agents died if a job called the hook at time 0. `sim` said that a node which was dead from time 0 had kept its lease.

**Cause.** Guards are the agents' children, and only the plant's own were watched. The plant could write to an agent's link before the configuration had gone down it. Nodes that never had a lease did not count as without one.

**Fix.** A stack dump in a node's log fails the run at its end. The plant gets a link only after the configuration. The meter counts the nodes that have yet to get a lease, which adds a number to the stream between a bench's machines.

**Test.** `TestAGuardsCrashFailsABenchOfJobsThatCallTheHookAtOnce` in `test/e2e`, and `TestANodeThatNeverHadALeaseHasNotKeptOne` in `sim`.

**Later.** An independent tester (a model) found that a guard which was killed with SIGKILL, and so left no dump, still passed. A run now fails if more of a node's guards died of a signal than the scenario and the agent had ended. `TestAGuardThatNobodyMeantToKillHasCrashed` in `testbed` shows it.

Another independent tester (a model) got a broken lease promise from a `power_off` that ended within a `pause`. The new agent ran, and the judge took it to be frozen. A process that was ended now stays down until the pause is over, and the judge is as it was. `TestAProcessThatIsEndedInAPauseStaysDownUntilThatEnds` shows it.

# Grace periods were cut short for nothing

**How it showed.** An independent tester (a model) found this on real processes. A job was killed in its checkpoint for a curtailment that had been ended, and a sound rank was because its peer was silent.

**The cause.** A stopping job's time to be killed was never cleared. And every rank of an abandoned attempt lost its renewals.

**The fix.** The time follows the plan, and only a silent node's task is given up.

**The tests.** `TestACurtailmentThatIsEndedGivesBackTheGracePeriod`, `TestOnlyTheSilentNodesTaskIsGivenUp`.

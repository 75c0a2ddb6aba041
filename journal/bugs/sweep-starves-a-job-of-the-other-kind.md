# A preemptible sweep starved an earlier job under a common limit

An independent tester (a model) saw 50 to 84 later jobs pass a job of 16: at its project's borrowing limit, within its project's guarantee, and at its user's quota once any project had a guarantee.

**Cause.** Ordinary and preemptible jobs wait apart, and each line held back only itself, though the limits are common to both.

**Fix.** The first job under a limit holds back any job of another line whose start would shut it out. `admit/holdback.go` has the rule.

**Cost.** A project's later preemptible jobs stay off its guarantee while such a job waits, even if accelerators idle. A user's quota is kept for their first job even while its project's limit holds that back.

**Test.** `TestASweepStarvesNoJobOfTheOtherKindInItsProject`, `TestAUsersSweepStarvesNoEarlierJobOfTheirsAtTheQuota` and `TestAFirmJobOfAHeavyUserGetsItsTurnBesideASweep`.

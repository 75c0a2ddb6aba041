# A job that was started inside its notice looped, or lost its save

**Found by** an independent tester (a model), on real processes of 0.6.0. A curtailment was five minutes away, and a preemptible job of 2 s had `--signal USR1@10m`. It ran to its end 14 to 17 times in 40 s. A trainer that was restarted in the same way had no handler yet when its signal was due, trained for a minute, and was stopped with no save.

**Cause.** A preemptible job was let start while its grace and a minute were left, whatever its span. The signal was tried once.

**Fix.** The gate counts the span. A job that may start all the same, because it fits once others are shed, is the last to be shed, or else it would take their place and loop. The supervisor looks for a handler every second until there is one. A process that merely blocks the signal must do so at two looks, since any program blocks all signals for an instant as it starts a thread.

**Cost.** Before a curtailment that would shed it, a job waits for up to its span longer. Other jobs may use its nodes meanwhile.

**Tests.** `TestNoJobIsStartedToBeShedInsideItsNotice`, `TestAJobThatBeganInsideItsNoticeIsNotShedInAnothersPlace` and `TestANoticeWaitsForItsHandler`.

# A late rank got its time back when the controllers restarted

**Found by** an independent tester (a model), on real processes.

**How it showed.** One rank began 15 s late, and the controller was then down for 10 s. The ranks got SIGTERM at 41 s and 51 s of a limit of 40 s.

**Cause.** There were two. The controllers skip the time across their restart, and the late rank kept their latest count, while the first rank's supervisor skips nothing. Also, every answer gave a rank at least 3 s of notice, and near its end it asked more often than that. So it never stopped by itself while the controllers answered. That is probably why an earlier attempt, which had the rank keep its end once two answers agreed, passed its test and still failed on real processes.

**Fix.** The count that the ranks are told no longer comes from claims. Each rank of a gang with a limit says how long its command has run, in `ran_s` of `GetTask`, and the state keeps the earliest start as `Job.Onset`. A skip moves that later, and the first rank's next report puts it back by the new clock, whether or not that clock is right. A repeated answer does not renew the notice.

A report shows that a command has begun, which a claim does not. That mends two more cases of [the earlier fix](late-rank-outlived-limit.md). No rank counts from the claim of a peer that was held up. And the answer to a rank's own claim can be trusted, so the supervisor has it before the command begins.

**Not chosen.** Counting without the skip would let a wrong clock stop the rank early, which is worse than late. The leader's own order to stop still goes by the claims and the skip, so that no report can end a whole gang early.

**Cost.** Format 2 gains a command and a field of the job. A gang with a limit adds at least one entry to the log, and at most about one for each rank at its start and after a restart. Every rank now asks until its end, some 50 times over a day's limit, where only late ranks did. A first rank whose agent is of c5e4e74 reports nothing, so it counts as unheard.

**Still open.** If the first rank is not heard after its command begins, or after the controllers restart, a late rank runs past the limit, by no more than it was late. Before any report, a first rank that began and one that is held up look the same to everybody else. After a restart, so do a long outage and a clock that is fast. Any rule that stops the late rank on time in the one case stops it early in the other. A rank that was told its end before the restart could keep it, but an answer that is given just as the clock steps is wrong, and the rank cannot tell which answer that was. `TestALateRankKeepsItsGangsLimitThoughTheFirstIsUnheard` is expected to fail.

**A first rank that has ended** cannot date the onset again either. So each skip first records, in `Job.Lags`, how long after the onset each task was claimed, and once the onset's rank has ended, another's report counts less its lag. That adds a field to format 2 and no entry to the log. Lags from the reports themselves were not chosen, since each would need two entries to rule out a report that was held up. A claim can be held up too, so a lag never takes the onset back past the earliest that was reported: under a sound clock it cannot stop a rank early. Under a clock that is also fast it can, by as long as the claim was held up after its command began. The same bound leaves a rank late if the clock is set back at the restart, and a rank that is claimed within 3 s of the skip or after it has no lag. Those cases remain part of the open bug above. `TestALateRankKeepsItsGangsLimitThoughTheFirstHasEnded`, `TestARankThatOutlivesTheFirstIsNeverStoppedEarly` and `TestAClaimThatIsDatedLateStopsNoRankEarly` test this.

**Tests.** `TestALateRankKeepsItsGangsLimitAcrossARestart` and `TestAWrongClockTakesNoTimeFromALateRank` in `state`, `TestARankKeepsItsTimeInAnOutageIfTheFirstWasHeldUp` in `api`, and `TestALateRankThatGetsNoAnswerKeepsItsGangsLimit`, `TestALateRankThatKeepsGettingAnswersIsStopped` and `TestANewAgentSaysHowLongARankHasRun` in `runner`.

**Since then.** What is open here was ended by [the barrier](../gangs-start-at-a-barrier.md).

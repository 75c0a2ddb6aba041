# A closed or stalled log stopped the guard

Found by an independent tester (a model). With the reader of the agent's log gone, the guard died of SIGPIPE before it floored the cards. With the reader stalled, one card's error froze both the guard and the agent, and seven good cards stayed at 700 W after the lease had ended.

**Cause.** Every daemon wrote its log from its loops, and waited for each write.

**Fix.** Package `spool` takes the log of every daemon, and its last error too. It queues up to 1 MB, then drops lines and says how many. SIGPIPE is caught and not ignored, since jobs would inherit an ignored signal. A daemon that exits waits a second for its log. Moving each floor before its log line was not enough, since the loop would still have frozen on the line. The cost is that a stalled reader loses lines, and a process that is killed may lose its last.

**Tests.** `TestAStalledReaderHoldsUpNobodyAndLearnsWhatItMissed`, and `TestStandInCardsAreFlooredWhateverBecomesOfTheLog` on real processes.

**A flag before the command.** Another tester found that `splay --config FILE agent` wrote its log directly again, since the spool was chosen by the first argument. It is now chosen by the command that the parser finds. `TestADaemonIsKnownWhereverItsFlagsStand` shows it.

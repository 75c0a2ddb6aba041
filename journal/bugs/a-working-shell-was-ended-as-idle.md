# A shell that was working was ended as idle, and was done

**How it showed.** An independent tester (a model) left a trainer in a shell that kept eight mock cards at 650 W and hardly used a processor. It was killed after 48 steps of 120, and the job was `done`. A program that computed on rank 1 was killed too.

**The cause.** Only rank 0's traffic and processor time were watched, and an idle end was always a success.

**The fix.** Every rank's supervisor watches its own task, with its log and its reads and writes, and asks its agent about the accelerators. Rank 0 ends the job only once each other rank says that it has been idle for the span. No answer counts as work. The job fails with 129 if anything but prompts was left. [The design](../launching-by-name.md#idleness) has the options.

**The cost.** An idle shell holds its nodes for longer: while a controller or another rank is away, and for a whole span more after an agent's restart. One whose card is unreadable, burns ballast, or idles over a tenth of its range is not ended at all. The first version took simulated accelerators at their word, and never ended a shell on them, since they play a load for every task.

**The test.** `TestAShellIsNotIdleWhileAnotherRankWorksOrCannotBeAsked`, `TestAnIdleTaskEndsOnlyOnceItsAgentSaysThatItsCardsRest` and `TestCardsRestOnlyIfEveryReadingOfTheSpanShowsIt`.

# A card whose job has filled its memory still burns no ballast

**The attempt.** A developer (a model) had the agent's orders name the cards that have a task, and the filler keep a CUDA context on those from the start. On the stand-in driver, a card that was filled after that still burnt. 5d07cb62 has it.

**Why it was undone.** An independent tester (a model) showed on real processes that a common health check then fails. A task is assigned before its prolog and until after its epilog, so a script that looks for processes on the cards found the filler, and the node was set aside. That would stop every job of a site. `splay swing ballast off` did not take the filler off the cards either.

**Untried.** Stand by only from the command's start, leave at once when its last process has gone and nothing is to burn, and never stand by while ballast is off.

**The test** `TestBallastBurnsOnACardWhoseJobHasFilledItsMemory` has a card that refuses the kernel from before the filler starts. A mend needs one that is filled after its task has started, as that commit's was.

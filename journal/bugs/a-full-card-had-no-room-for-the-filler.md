# A card whose job had filled its memory burnt no ballast

**Found by** a developer (a model), as a cost of [giving the filler its own process](../filler-in-its-own-process.md).

**How it showed.** On the stand-in driver, a card that refused a new CUDA context failed every least draw. Training jobs commonly take all the memory that they find, so a stall of such jobs would go unfilled.

**Cause.** The filler asked for its context only when it first had something to burn, which is long after the job has taken the memory.

**Fix.** The agent's orders name the cards that have a task. The filler opens its context there at once, and keeps it while the task is assigned. Idle cards still have none.

**Cost.** Every job has a context's worth less memory, on nodes whose ballast is the filler. An epilog that kills whatever is on the cards now finds the filler after every job. No real card was used, so neither the memory nor the time of a context was measured.

**What is left.** A filler that is killed, or replaced with its agent, gives its memory up, and a running job can take that. So can a job that takes everything in the moment before the context has opened. A killed filler also stays away for 30 s, since an epilog that finds it again drains the node. `TestBallastBurnsOnceAnEpilogHasKilledTheFiller` is expected to fail.

**Tests.** `TestBallastBurnsOnACardWhoseJobHasFilledItsMemory` in `internal/daemon/guardd` was rewritten. The old one had a card that refused the kernel from before the filler started, with no job on it, which no design can serve. The new one fills the card after its task has started. `TestCalibratingStandInCardsTurnsBallastOn` in `test/e2e` checks that a real agent's task brings the filler to its card.

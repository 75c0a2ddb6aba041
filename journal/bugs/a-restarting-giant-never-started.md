# A giant that had lost its place in the corridor never started again

An independent tester (a model) found this in simulation, on 3 seeds of 8. A third of the ranks were still closed 255 s after a crash, in corridors that were as wide as their narrowest bound. The tester guessed that the open ranks rested and kept their least draws low.

**Cause.** It was a livelock, as a trace of one keeper's plans showed. The open ranks yielded from 927 W to 868 W. Until that had acted they still counted for 927 W, so the next plan could raise them back at no cost to the ledger, and did. A node narrows its range only once one setting has stood for the accelerators' whole actuation time, 230 ms, and these changed every 100 ms. So no range ever narrowed, not even that of ranks whose least draw had risen from 0 to 850 W a minute before, and the room for the last ranks never came.

**Fix.** No ordinary limit rises while jobs yield to a start. On 36 seeds, 12 of them with standing nodes, the giant started again in 0.7 to 1.5 s. With the other changes of [a giant's start](../a-giant-starts-in-two-steps.md) and without this one, one seed of 8 stuck and one took 35 s.

**Cost.** None was measured.

**Test.** `TestAGiantThatHasLostItsPlaceInTheCorridorStartsAgain`.

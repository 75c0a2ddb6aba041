# A small source held jobs back while it was down

**Found by** an independent tester (a model), on real processes. Two nodes had cords to sources of 10 kW and 18 kW. With the small one reported down, they still got only 10 kW.

**Cause.** A limit's slices fit every stated loss. So the source that was down kept room to carry both nodes after the loss of the other, which it could not have done. The manual says that nothing is kept for a second loss.

**Fix.** A dark limit keeps room only for its usual part of the load. Freeing it wholly was rejected. A source is reported down before it is switched off, so it may still carry that part, and higher ceilings would overload it. The slices are stored, so the new rule begins with a command of its own, which the leader proposes when a limit is first down.

**What failed.** `TestWiredSearch` failed in 6 of its first 80 seeds, since it held every limit to every stated loss, even a limit that was dead. No rule can meet both that and the manual. It now excuses only the source that is reported down and its bus, only from the losses of others, and only until they are said to be in force again. For that to be true, a limit that returns is not in force until its nodes have confirmed their lower ceilings.

**Cost.** A source whose hard figure is under its usual part of what the others could carry still binds while it is down. Take its cords out of the wiring for a long repair.

**Test.** `TestASmallSourceThatIsDownKeepsNothingForTheLossOfAnother`.

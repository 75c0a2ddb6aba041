# The level ran away while a guard was silent

`TestAFrozenOrKilledGuardIsReplaced` failed once in CI. A model found the cause by reading the draw of its runs, one of which failed the same way. The figures are of simulated accelerators.

**Cause.** The agent floors its node while the guard is frozen, but went on telling the leveller that the node had its limits. The leveller saw the draw fall, and raised the level for a second to make it up. The next guard applied all of that at once, and the draw of two nodes went from 4.8 to 13 or 14 kW. The leveller answered with a deep cut, which now and then reached the floor and stayed there for over a second. The test's second fault then met nodes at their floors, and the benchmark reported their later rise as never having reached the floor.

**Fix.** Once an order has gone unanswered for 250 ms, the agent reports what it does when its lease has ended, and takes no offer. Its power then returns as after any lapse, with no step. That costs a ramp if most of a feeder's guards were silent together. Keeping the last offer and going on from it was tried, and was worse: the leveller had started afresh, and held the nodes at their floors for 2.5 s. The benchmark also no longer counts a node that was at its floor when its guard was hit.

**Tests.** `TestANodeWhoseGuardIsSilentCountsAsFlooredUntilOneAnswers` and `TestTrials`. The test that failed is unchanged.

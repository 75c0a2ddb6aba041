# A deaf card's watts were lent while it rested

**Found by** an independent tester (a model), in simulation. Eight cards of 32 ignored their limits, and had long been found. The draw still passed a curtailment by up to 9% while the jobs worked, and by 20% as a stall ended.

**Wrong guess.** It was put down to the simulator, which lacks a real agent's memory of deaf cards. But [that memory](known-deaf-cards-let-a-cut-in.md) only holds a cut back, and moves no watt. Nor did the bug need a curtailment or ballast. A plain cap was passed in about a fifth of all samples.

**Cause.** A card was charged for what its latest reading was over its limit. That is nothing while its job exchanges, so its watts went to other jobs. They were drawn twice when it resumed, until it had been read and the others had come down.

**Fix.** A card whose offences add up to a second counts at its highest draw through its rests too. That ends once a limit has held it lower for a second, or after ten minutes in which it has not come near that draw. So a mended card is free within seconds, and one that merely overshoots follows its limit down. With no throttle flags, only a reading at its ordered limit counts as held, and not near the floor.

These are for a bound of 36 kW and a stall of 70 s, which goodput includes. The swing is the stall's own.

| bound | | highest draw | goodput | slowest job | swing | ballast |
|---|---|---|---|---|---|---|
| a cap | before | 42.6 kW | 0.366 | 0.34 | 34.7 kW | 0.2% |
| | after | 35.7 kW | 0.338 | 0.31 | 34.7 kW | 0.2% |
| a curtailment | before | 41.5 kW | 0.364 | 0.35 | 26.1 kW | 10.8% |
| | after | 35.8 kW | 0.341 | 0.31 | 29.1 kW | 8.5% |
| a sealed site's curtailment | before | 36.6 kW | 0.362 | 0.34 | 34.0 kW | 0.5% |
| | after | 35.4 kW | 0.339 | 0.32 | 34.0 kW | 0.5% |

So it costs about 7% of goodput where a quarter of the cards are deaf, and nothing where none is.

**When to begin.** That table is of the first version, which began after 5 s of offences, when a real agent takes the card out of service for an hour. On four seeds the draw then passed the cap in 11 to 18 samples of 0.1 s after the fault's first second, for up to 11.6 s. To begin after 1 s leaves 2 to 5 samples, within 4.4 s.

**Not chosen.** To count the card at its peak, or for the whole hour, would slow jobs beside a card that has been mended or that passes its limit only a little.

**Not covered.** A new agent had to find the card again, and so did one whose job had rested for over ten minutes. [That was mended later](a-new-agent-lent-deaf-cards-watts.md).

**Tests.** `TestTheDrawStaysUnderABoundBesideDeafCardsThatHaveBeenFound` and `TestADeafCardCountsAtItsHighestDrawUntilALimitHoldsIt`.

# The last jobs of a drain pass the swing: an attempt that failed

This bug is open, and none of this code was kept.

**Found** while [falls were first held](held-falls-passed-the-swing.md). All figures are simulated.

**How it showed.** 19 jobs end within about two seconds, and leave one whose 3 U is 600 W. Three seeds of four swung by 7 to 22 U of that. The fourth passed the earlier budget.

**Cause.** The feeder went on changing the fill and the ballast as the jobs ended. Writes that were on their way acted after the last large end, in windows with no room for them.

**The attempt.** Once a held fall's U² has lost 15% within about 5 s, with nothing queued or starting, the feeder stands still (`fall.collapsing`). Every job is filled in full, so its end changes nothing. The level does not rise, and the ballast moves only for the cap. That lasts until U has been steady for a while, which is up to a minute. Twelve seeds then swung by 1.0 to 1.1 U.

**Cost.** Ballast goes from 62% to 65% of the energy on that site, since the fall is held higher. Goodput and the slowest job are the same.

| what was tried first | result |
|---|---|
| Freezing the fill where it was | The small windows held, but three seeds of four fell by up to 103 kW, where 84 were allowed. |
| That, with least draws that follow the compute phase | 7 to 35 U on three of four, since those are writes too. |
| A full fill for 2 s after each end | 4 to 10 U on six of eight. The forecast still had the ended jobs' bias of 8 kW, and floored the last job. |
| A full fill until U was steady, with the ballast free to move and the band's lows as they were | 3.2 to 6 U on seven of 16. |

The feeder needs some ends as a warning. Jobs that all end within one write's time give none, and that was not tried.

**Why it was undone.** With it, `TestADrainOfEightFeedersKeepsTheSwing` and `TestBallastThatOutlivesTheLargestJobIsRemembered` failed. How it broke them was not traced.

**Test.** `TestTheLastJobsOfADrainKeepTheSwing` is still expected to fail.

# Three ways in which ballast still goes out in one step

All three are open, and all were there at commit 41a0d24. The figures are simulated, and the tests, in `internal/lab/sim`, are expected to fail.

## A feeder that emptied

**Found by** a developer (a model), among 100 random sites with few jobs.

A sweep ended on two feeders, one small job was left, and another waited. The emptied feeder dipped to 61 kW, and ballast brought it back to 72. A minute later the ended jobs' budget left the band's history before that dip did. The feeder took the minute for lost, forgot its highs, and put out 57 kW at once, which is 40 U.

One attempt left the ballast of idle accelerators out of the test for a lost minute. Five seeds that swing by 29 to 34 U then swung by 5.5 to 10.4, and the five others stayed at 4.2 to 5.4. But of 60 other random sites, one went from 0.7 to 8.0 U and another from 4.9 to 11.0, so it was not kept. The test is `TestBallastOfAFeederThatEmptiedComesDownByTheBudget`.

## A cut of the cap

**Found by** the same search.

Ballast held 107 kW when the cap was cut from 158 to 108 kW, and the draw fell to 44 kW in 0.3 s, and then to 33. A feeder lets its bottom go after a cut, so that nothing is burnt to undo it. It does so in full, however little of its draw the cut takes. The likeliest fix is to lower the band's highs only to the new limit. It was not tried, for lack of time. The test is `TestACutThatBallastFitsUnderKeepsTheSwing`.

## A large job's end under a set budget

**Found by** an independent tester (a model), on real processes.

Two jobs of 16 accelerators ended 3 s apart under a budget of 20 kW, and the site swung by 63 kW. [The fix for stand-ins that were burnt twice](stand-ins-were-burnt-twice.md) covers only the default budget, since no job counts as large under a set one. The spike makes the feeder take the minute for lost, and no ballast holds the second end.

Reporting every job's stand-in was tried with that fix, and broke a set budget as a sweep ended. The attempt above left this site at 63 kW. The test is `TestLargeJobsThatEndKeepAnOperatorsBudget`.

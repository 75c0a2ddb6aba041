# After a step back of the clock, a frozen draw was shown as fresh

**How it showed.** An independent tester (a model) mended a clock that was two hours fast, on real processes with an allocator. In 4 runs of 6, `splay status` then said "4.8 kW (0s old)" while the nodes drew 32 kW, and the history had no readings. That breaks promise 5.

**The cause.** The allocator sent the new leader one message before it had taken the new clock. The leader's picture keeps the latest date and drops what is dated earlier, so it dropped everything for two hours. The status turned the negative age into 0. The corridor's watch and each job's report keep a latest date in the same way.

**The fix.** The leader drops telemetry that is dated over 2 s ahead of its own clock, at the one place where telemetry comes in. It also drops a job's report that is over 12 s ahead, since an allocator can pass one on under the new clock that it took under the old. Mending each of the three keepers was the other choice, and would have left the next one to be written with the same fault.

**The cost.** One message of 100 ms is lost at a step.

**The test.** `TestTheLeadersPictureOfTheDrawGoesOnAfterAStepOfTheClock`. Its first form only stepped the clock, and passed with the fix taken out: no simulated allocator won the race in 12 runs. It now also delivers the late message.

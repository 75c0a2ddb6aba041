# A giant's last ranks waited for the minute's window

An independent tester (a model) found this on real processes. On 10,368 nodes nine tenths of a giant began in 5.2 s, and the last rank in 17.8 s. On 864 nodes the last took 39 s. It was a regression.

**Cause.** The feeders had spent their minute's budget, so running jobs had to yield. They yielded exactly what was lacking. For the last ranks that was under the least step of a least draw, and under the hundredth of the peak for which a standing node is called, so nothing moved. The plan also left a restartable giant's node out of the start's cost whenever any order was on its way to it, even one that only warmed its accelerators, and then stopped yielding.

**Fix.** Running jobs yield a tenth more than is lacking, and a step more on each accelerator. The plan sees each node as it will be once it has taken its pending order. [The design entry](../a-giant-starts-in-two-steps.md) has the other changes and their figures.

**Cost.** Running jobs dip a little further for about a second.

**Test.** `TestAGiantsLastRanksStartSoonAfterItsFirst`.

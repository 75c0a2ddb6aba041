# A job that drew little put out held ballast

**Found by** an independent tester (a model). It came with [held falls](held-falls-passed-the-swing.md), and 18f9e967 passes. All figures are simulated.

**How it showed.** A sweep ended beside four small jobs. A job that drew 500 W on each of 16 accelerators then started where ballast burnt, and the swing was 4.9 to 5.4 U. With 88 accelerators it was 8.2 U, and with a steady job of 2 kW on 32 it was 6.8 U.

**Cause.** There were three.

- An accelerator gave up its held least draw when it got a job.
- The new job's first readings still showed that ballast, or a fill. The step from there to its own draw passed for a swing, and the band was 28 to 97 kW wide where 3 U was 19.
- The other ballast made way for the job's peak before the job had drawn anything.

**Fix.** The held least draw stays beneath a new job until a reading shows the job above it (`agent/veil.go`). The feeder moves it to idle accelerators as far as they can take it, and otherwise lets it down by the budget. A job whose exchange is not known learns nothing from a reading that ballast may explain, and its first accelerator takes no fill. Ballast makes way only while the measured draw is well over the bottom. Those sites now swing by 2.3 to 2.9 U on four seeds each.

**Cost.** `halvard` (0.9781, 0.57 U, no ballast, slowest job 0.954) and `rough` (0.9438, 1.15 U, none, 0.789) are unchanged with this and [the fix for drains](drain-of-many-feeders-passes-the-swing.md) together. Where the cool job takes every idle accelerator, ballast is 51% of the energy for 35%. A job's draw cannot be measured while ballast hides it, so after the first second that time is a gap in its bill.

**What failed, and wrong guesses.**

- Letting the other accelerators make up for a start gave 4.05 U. Holding the mean draw for 10 s gave 3.8 to 4.3 U.
- With the doubtful readings dropped, a full fill hid a whole new sweep for a minute. The budget stayed at 3 kW for 80, and goodput fell from 0.91 to 0.78. With one accelerator left unfilled it is 0.94.
- A job that shows went to its peak under the last offer, which made a spike of 3.1 U. Its limit now rises over some tenths of a second.

**Left.** A job of 88 accelerators that swings by only 50 W and wants more than all the ballast rises by 3.6 to 4.2 U. Its start assumes a swing of 140 W, which is [the open bug of gentle newcomers](../limits-of-three-u.md#3-the-first-jobs-on-an-empty-site).

**Test.** `TestAJobThatDrawsLittleTakesTheBallastsPlaceWithinTheSwing`. Each of its five sites was seen to pass 3 U without the fix.

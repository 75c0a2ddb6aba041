# Ballast went out in one step beside a few jobs

**Found by** an independent tester (a model), on real processes, who also proposed the fix. The figures below are simulated.

**How it showed.** Eight jobs ended over 15 s beside two small ones, while another waited. About 50 s later all the ballast went out, and it was lit again several times in 10 s. A large job that ended alone stood in for itself and faded, and nothing took over. Since [a lapse keeps the ballast](a-lapse-put-out-all-ballast.md), it also showed 40 s after agents restarted, when no allowance was left.

**Cause.** Where the jobs' whole swing fits the budget, a feeder burns only while a fall is to be held. It judged that by whether the minute's highest draw was more than the widest budget above the fixed draw. But the band takes only about 0.8 of the budget, so its bottom could be far above the jobs while that test said no.

**Fix.** A fall is also to be held while the band's bottom is above what the jobs would draw.

| ten seeds each | before | after |
|---|---|---|
| a sweep ends | 3.9 to 6.3 U | 2.4 to 2.9 U |
| agents restart under ballast | 9.5 to 13.2 U | 0.9 to 2.7 U |
| one large job ends | 4.8 to 5.9 U | 2.8 to 3.9 U |

**Cost.** Such sites burn for longer: the third burns 7 to 9% of its energy, where it burnt under 1%. Generated seeds 704001 to 704100 all hold before and after, with a mean goodput of 0.932 and a mean ballast of 0.24%. Of 100 random sites of 4 to 12 nodes with few jobs, 13 broke the promise before and 12 after, and none that had held. Two of the 12 swing less than they did, and one more, by 4.2 U where it was 3.5.

**What is left.** Four of the ten seeds of the third site still break. The stand-in holds 36 kW at first, the draw settles at 32, and it sags to 28 for a moment as the other idle accelerators take over. No further fix was tried. `TestTheHandOverFromALoneLargeJobKeepsTheSwing` is expected to fail.

**Tests.** `TestBallastBesideAFewJobsComesDownByTheBudget` and `TestBallastThatOutlastsARestartOfAgentsComesDownByTheBudget` in `internal/lab/sim`.

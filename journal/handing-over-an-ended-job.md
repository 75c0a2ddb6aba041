# Handing over the draw of a job that has ended

**The problem.** Under an operator's budget that feedback keeps, a job that drew more than the budget broke it as it ended. [An earlier entry](ballast-that-holds-a-fall.md) put that down to the dip before any write can act, and gave it as a tenth of the budget. Traces showed six causes, and on slow accelerators the swing reached 2.1 budgets. All figures are simulated.

## The causes

1. The job's least draw let it fall by 0.7 budgets wherever the draw stood. After an earlier end, the draw stood at the band's bottom. It may now fall by the room that is left, or by half of that if another job is as large.
2. The top fell to the band's middle as the job ended, since the anchor did. The stand-in was then over the top, so the other job was cut to under its exchange's draw. It then drew that for two seconds in which it was expected to compute. The top now has room for the stand-in.
3. The feeder aimed the hand-over at the bottom itself, so every late node took the draw under it. It now aims a quarter of the budget higher.
4. A job that ended in its exchange was replaced by its compute draw, which made a spike.
5. If the stand-in needed a watt more than the node held, its limit went to the floor until the next grant. That put out the very least draw that was there for the end. It now gets what the node can afford.
6. A fade of 3 s moved 45 kW a second between nodes, and under a tight cap those watts had to be handed back before they were granted again. It now takes 9 s.

## Each change

These are 24 seeds of two jobs that each draw 1.35 times a budget of 20 kW. Goodput is 0.210, ballast 36.7% and the slowest job 0.94 in each row.

| change | seeds over the budget | worst |
|---|---|---|
| none | 10 | 23.4 kW |
| 1 alone | 3 or 4 | 23.4 kW |
| 2 alone | 6 | 21.2 kW |
| 1 and 2 | 2 | 20.8 kW |

With 3 as well, two of 40 seeds broke it, by 0.3 kW. With all six, none of 30 did, and the worst was 18.5 kW, at a goodput of 0.209 and 37.3% ballast.

These are random sites of one to four such jobs, some with small ones or two feeders. The ballast is high since nothing replaces the jobs.

| sites | changes | broke | worst, in budgets | goodput | ballast | slowest job |
|---|---|---|---|---|---|---|
| quick accelerators | none | 12 of 24 | 1.47 | 0.348 | 34.4% | 0.93 |
| | 1 to 5 | 2 of 24 | 1.32 | 0.348 | 34.7% | 0.93 |
| | all | 0 of 40 | 0.98 | 0.330 | 36.9% | 0.93 |
| limits act in 150 ms | none | 15 of 20 | 2.09 | 0.409 | 36.4% | 0.93 |
| | all, before the two mends below | 1 of 20 | 1.09 | 0.409 | 36.8% | 0.93 |
| quick, and no job ends | none | 0 of 24 | 0.85 | 0.677 | 4.1% | 0.95 |
| | 1 to 5 | 0 of 24 | 0.85 | 0.676 | 4.1% | 0.95 |

## What failed

- The band did not remember ballast that was over its top, and so came down from it too soon. Once it did, the margins lifted one site's draw again and again, to 1.24 budgets. They now stop at the top.
- **Under the default budget only change 5 is used.** That budget shrinks as the job ends. Twelve sites whose last large job ends swung by a mean of 3.21 U. With change 6 that was 3.05 U, but the worst went from 3.9 to 4.1 U. With 2 as well it was 3.52 U, and with 6 and a least draw through the compute phase 4.33 U.

**What is left.** On slow accelerators the least draw follows a job's start by about 0.3 s. Several ends within seconds can still pass the budget by a tenth. A narrower band on such sites is not tried. They are sealed by default.

## A sweep that ends in one instant

This section describes commit b31243fc. It was reverted for want of a tester, and [later became the default](bugs/falls-and-returns-passed-the-swing.md).

[An earlier entry](swings-that-stay-open.md) reasoned that a standing least draw under the exchange's could not help, and did not build it. It helps a great deal, since the sweeps that break the promise are the gentle ones, and most of their fall is from the exchange's draw down to idle. Their ends are also spread over about half a second. These are single runs, in U.

| jobs, and their exchange's draw | as it was | a least draw of 0.9 of the exchange's | and of 0.9 of the compute draw while it computes |
|---|---|---|---|
| 80 at 500 W | 2.2 | 2.2 | 2.3 |
| 80 at 1,400 W | 6.9 | 2.6 | 2.6 |
| 80 at 1,700 W | 16.8 | 2.9 | 6.2 |
| 80 at 900 W, on slow accelerators | 3.7 | 2.5 | 2.4 |
| 80 at 1,400 W, on slow accelerators | 10.6 | 3.2 | 3.2 |
| 320 at 1,400 W | 14.5 | 3.4 | 2.8 |
| 12 large ones at 1,400 W | 2.8 | 3.1 | 2.8 |

That commit uses the middle one, but only under `splay swing ready on`. It is free in the simulator, and not on real cards: it would keep every smoothing circuit running down its life, or a filler's context in every job's memory, on any site with a queue. The last costs two more writes a cycle, and is no better.

No least draw that burns nothing can mend the whole kind. At the instant of the ends the draw falls to the sum of the least draws, so each job's must always be within 3 s ÷ √N of its draw. For 3,000 jobs that is a twentieth of the swing, and the doubt about a job's edges alone leaves more. [Sealing](corridor.md) does it by burning.

## The rules in detail, as of 0.6.0

The budget falls when a large job ends, so the draw falls at once by that job's part of the old budget, and ballast holds the rest. Its accelerators go on burning that, or hand it over to the other idle ones within about 3 s if it is little. To be ready for that, the largest jobs keep a least draw just under that of their exchanges. Every job does so where all could fall by more than the budget from there to idle, as when a sweep ends in one instant. That burns almost nothing, but keeps each accelerator's smoothing circuit or filler in use all the time.

When the jobs that make up most of U end within seconds, splay fills the others' exchanges in full and moves nothing for up to a minute, so that no write acts after the last of them has ended. A large job also has a least draw while it computes, if the draw has lately been too near the bottom of its range for that job's fall. All of its draw is then held as it ends.

A job can start on accelerators that burn such ballast. That stays beneath the job until it is seen to draw more, or until idle accelerators have taken the ballast over. Its own draw cannot be measured meanwhile, and is not billed.

The draw can dip for a moment as a large job ends, since no write acts at once. Under a budget that you set, such a job therefore has a least draw while it computes, which lets it fall by 0.7 of the budget, or by a quarter to a half as much where most of the work is in such jobs. Its accelerators take 9 s to hand that over. For a minute afterwards, ballast holds the draw higher by a quarter of the budget, in case more end.

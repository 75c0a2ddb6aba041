# The swing broke as several large jobs ended, and again a minute later

**Found by** a developer (a model), as what [the first fix](end-of-the-largest-job.md) left. Another developer (a model) found the second cause below by tracing it. All figures are simulated.

**How it showed.** One to twelve large jobs ended within a second while another waited. Of 18 such sites with ideal accelerators, 12 broke the promise, by up to 7.9 U. All 12 with rough ones did, by up to 6.8 U.

**Causes.**

1. An ended job's accelerators stood in with its compute draw, or with its exchange's if it was over 0.6 U. Neither is what the band then asks for, and the step between the two fell in minutes with the new, small U.
2. A regression of the first fix: the high of a second in which a job ended took its budget from the second before. A minute later that second was the oldest of the ring, and the one before it was the newest. So the job's peak got the small budget, the bottom lay far above the top for a second, and the draw dipped by 30 kW.
3. The band did not remember ballast that went above its top, so it came down from there too soon.
4. A least draw takes time to act, and the draw dipped until it did.

**Fix.** Each job falls at once by its part of the old budget, 2.3 s² ÷ U for a swing of s. That is nothing for a small job, so a sweep is held as before, and what is left to let through afterwards fits the new budget. An end now divides its second, as a start does, so no budget is borrowed. Ballast that stands in is remembered whole. While jobs wait, a job whose swing is over 0.3 U keeps a least draw just under its exchange's, which burns nothing and is already there when it ends. The sites of one to five jobs now swing by at most 2.8 U.

**Cost.** The standing least draw fills the first moments of a pause that is deeper than an exchange, and any dip that is. No message or stored form changed.

**What failed.** Without the standing least draw, three jobs still swung by up to 4.6 U, whether a job's part was of 2.0, 2.3 or 2.6 U. Giving it to twelve equal jobs as well left them at 3.1 to 3.2 U.

**What is left.** Twelve jobs that end within 0.7 s swung by 2.8 to 3.2 U, where they swung by 2.7 to 4.4. Several end in one instant while the draw is at the bottom already, which is the open bug of `TestJobsThatEndInOneInstantKeepTheSwing`.

An independent tester (a model) showed that three jobs are still enough if U falls sevenfold as they end. On real processes, 7 runs of 9 swung by 3.1 to 4.4 U, where two runs before the fix gave 4.7 and 6.0. One trace suggests that the stand-in falls by a part of the old budget, and does not land where the band then wants the draw. Most of that was [fixed later](stand-ins-were-burnt-twice.md).

**Test.** `TestTheLargestJobsThatEndTogetherKeepTheSwing` in `internal/lab/sim`.

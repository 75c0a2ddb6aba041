# The swing broke as the largest job ended

A developer (a model) found this by tracing three [generated sites](../swings-that-stay-open.md#generated-sites) that broke the swing promise. All figures are simulated.

## How it showed

A minute's U is its highest, so the minute that begins just after the largest job's end has a much smaller budget than the one before. On 20 nodes where one job of 32 accelerators ended while another waited, the draw swung by 4.0 to 5.0 U in that minute. With a job of 64 it swung by 11 U.

## The two causes

**A spike of ballast.** The accelerators of a job that has ended burn its compute draw until the allocator can answer, because a sweep can end faster than that. For one large job, the allocator's answer is that the fall fitted the old budget. So the draw dipped, rose by 55 kW for 0.3 s, and fell again, all in minutes with the new U. Without the ballast the promise would have held.

**A dip with the old budget.** The band keeps the lowest draw of each second, with the highest budget since that second began. A dip that followed the end within the same second kept the old budget, so the top let the draw rise too far above it.

## The fixes

A job whose swing is over 0.6 U stands in with only its exchange's draw, for which the budget has always had room. At most two jobs can be that large, so a sweep is held as before. The low of a second in which a job ends, or of the next, now has the budget of that second's end. Neither applies under an operator's budget, which does not fall with U. No message or stored form changed.

`TestBallastMakesNoSpikeWhenTheLargestJobEnds` in `internal/lab/sim` swings by 2.2 U where it swung by 4.8. `TestADipAfterUFellHasTheSmallerBudget` in `internal/power/level` shows the second cause. One of the two fails if any of the three changes is taken out. Sixty other generated sites all held, with the same mean goodput and ballast. The cost is that the draw rises more slowly for a minute after such a dip: the sites of this entry lost up to 0.002 of their goodput.

## What failed

- Giving a second's high the later budget too made ballast hold the peak of the job that had ended. It burnt 4 to 26% of the energy where under 1% would do.
- Lowering the stand-in for every striped job mended more cases. But twelve equal jobs that ended together then swung by 3.3 U where they swing by 2.5.
- Applying the second fix in every second, whether or not a job had ended, made a site with a faint swing and slow sensors swing by 2.29 U, where it swings by 1.97 and its test allows 2.2.
- Applying the second fix to an operator's budget too failed `TestALowerShareActsAtOnceAndARaisedOneWithinTheRecovery`. That test lowers the budget to 1 kW as it raises the cap, and part of its rise seems to rely on the old budget for the rest of that second. So a raised cap may take longer than 26 s to be used under a very tight budget. This was not followed up.

## What is left

Three equal large jobs that end together are each under 0.6 U, and still swing by 8 to 11 U (`TestTheLargestJobsThatEndTogetherKeepTheSwing`). They swung by 3.7 to 4.6 U with the lower stand-in, so that would not mend them either. Of ten runs in which one large job ended, two still swung by 3.1 U. Both were [fixed later](largest-jobs-end-together.md).

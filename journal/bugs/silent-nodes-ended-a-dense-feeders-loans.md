# Silent nodes ended the loans of a dense feeder

**Found by** a developer (a model), as a remainder of [an earlier fix](../covers-beside-lent-floors.md). All figures are simulated.

**How it showed.** Ten of 100 nodes that lend their floors were cut off. On two seeds of four the feeder's cover ran out, every node went onto its allocation, and the draw fell by up to 108 kW. The silent nodes' peaks are 86 kW.

**Cause.** The next cover needed 28 kW, and had 0.6 s to get them. The leveller was told to free exactly those. Limits are rounded, and nodes put off slight changes, so the savings stood at 24.8 kW until the cover had run out.

**Fix.** The leveller aims half as far again past what the missing pledges cost. It stops as soon as the cover is made. The check that a cover rests on is unchanged, so the cap is not affected.

**Cost.** There is none until a pledge is missing. The jobs are then slowed a little further for half a second.

| ten nodes silent | swing | goodput | ballast | slowest job |
|---|---|---|---|---|
| before, where the cover held | 44 to 47 kW | 0.780 to 0.783 | 0.3% | 0.82 |
| before, where it ran out | 105 to 108 kW | 0.768 to 0.772 | 0.8% | 0.80 |
| after, 12 seeds | 54 to 66 kW | 0.774 to 0.782 | 0.6% | 0.78 |

With 14 nodes silent, three seeds swing by 83 to 109 kW, against peaks of 120 kW. The loans may still end there, but the fall is then within those peaks.

**What failed.** I first blamed the ballast, since a node that burns lends none of its floor. Letting it lend made the cover run out on six seeds of eight.

**Test.** `TestManySilentNodesDoNotEndTheLoansOfADenseSite` in `internal/lab/sim`.

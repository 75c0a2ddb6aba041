# A drain of many feeders passed the swing

**Found by** an independent tester (a model). All figures are simulated.

**How it showed.** On 64 nodes and eight feeders, 240 jobs ended over about 25 s and left four small ones. With no fault, the draw swung by 4.1 to 4.8 U on seven seeds.

**Cause.** After an end, a feeder's ballast could rise by only 0.4 of its own part of the budget, which was about one job's draw, so the falls added up. The feeders also let their draws dip far under their bands, counting on the dips to cancel, while the site's mean was already at the bottom. That allowance went by a mean that left out the held ballast, so the bottom was at 45 kW for 90.

**Fix.** Each step is on top of those before it.

| change | mean swing | seeds over 3 U |
|---|---|---|
| none | 4.35 U | 7 of 7 |
| The rise may be √K times the part of one of K feeders. | 3.24 U | 5 of 7 |
| The mean is held over the bottom by the feeder's part of the site's dips. | 3.05 U | 4 of 7 |
| The allowance for chance counts the ballast. | 2.96 U | 9 of 21 |
| A feeder that holds a fall keeps to its band's bottom while U shrinks. | 2.71 U | 3 of 21 |
| So does every feeder, once the site has lost a quarter of a budget. | 2.54 U | 0 of 28 |

Held ballast also stops coming down while the mean is under the bottom, since the fill only burnt what it gave up.

**Cost.** Ballast on that site is 58% of the energy for 54%. Goodput and the slowest job are the same. [`halvard` and `rough` are unchanged](cool-job-puts-out-held-ballast.md).

**Test.** `TestADrainOfEightFeedersKeepsTheSwing`, whose seeds were seen to pass 3 U without the fix or its last step.

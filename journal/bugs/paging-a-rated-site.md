# A healthy site with a surge rating paged for its draw

**Found by** an independent tester (a model), with a real Prometheus and simulated nodes. `SplayDrawOverCap` fired within five minutes on a full site that used 23% of its rating.

**The cause.** The rule compared samples of the draw with the cap, and a rated site is over its cap for about half of the time. The feeders' rule had the same fault.

**The fix.** The metrics give the ratings in force. A rated feed pages when it passes the rating's height, and the site also when it has used more than the rating's energy for two minutes: one step, such as a cut, stays in that figure for a minute. A feeder has no such figure, so `SplayMeanDrawOverCap` compares a mean over ten minutes with what the rating allows. The cost is that a small lasting excess on a rated feed pages after 10 to 20 minutes, and one under 3% of a feeder's cap does not.

A [later fix](paging-a-long-rating.md) replaced that rule.

**The tests** are the case of a rated site and feeder in `monitoring/alerts_test.yml`, and `TestTheMetricsGiveTheRatingsInForce`.
